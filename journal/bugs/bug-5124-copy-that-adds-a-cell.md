# Bug 5124: a copy that adds a cell stops the original

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A copy rehearsed `--add-cell`. At its next start the original exited 1 for a cell that it had never billed.

**Cause.** A stopped copy's record looks like that of the database itself, moved and then restored to where it was.

**Fix.** It is a copy if the database still has its own position, and has been heard since the other. If it has not, nothing can tell the two apart. The refusal then also offers to remove the copy's position, which settles it.

**What is left.** A replacement by `--new-db` still asks for the copy's cell.

**Test.** `TestBug5124ACellThatOnlyACopyHasAddedDoesNotStopTheOriginal`.
