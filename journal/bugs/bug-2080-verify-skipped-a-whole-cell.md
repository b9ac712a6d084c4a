# Bug 2080: `archive verify` passed over a cell that could not be restored

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** `recovery/cells/two.json` was damaged, and deleted as the manual says. The archiver then exited, `cell recover --from` found no such cell, and `verify` exited 0. It also passed with no `contents.json`, newest checkpoint, last window, or manifest under `resealed/`.

**Cause.** A cell was known only by that one file, and nothing recorded where the checkpoints and windows end.

**Fix.** Any file shows its cell. The archiver writes the identity again if a checkpoint or manifest has this cell's id, and refuses if it has another's. `contents.json` names the newest checkpoint, and the new `windows.json` the range of windows.

**Cost.** Finding the cells lists the whole bucket, unless `--cell` is given. An older checkpoint that is deleted still looks like one that was pruned.

**Test.** `TestBug2080EachFileThatIsGoneIsNamedAndARestartMendsIt` and `TestBug2080WindowsAreCheckedAndKeptFromAnotherCellWithNoRecoveryFiles`.
