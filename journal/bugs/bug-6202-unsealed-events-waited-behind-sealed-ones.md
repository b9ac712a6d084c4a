# Bug 6202: a silent cell's unsealed events waited behind sealed ones

**Area.** biller

**Found by** a model that tried to break the fix of bug 5012, on real processes.

**Showed.** With a small state and 5 MB/s to PostgreSQL, a biller that was killed 5.5 s after a cell's destruction billed 183,000 of 264,000 tokens. Before that fix it billed all.

**Cause.** That fix made a tail reach back to the last checkpoint, and it was still one transaction. The small state was saved at once, so the sealed pages only delayed the others.

**Fix.** The longer tail is undone.

**What failed.** The unsealed pages were first stored alone, and the whole tail after them. That first step still took 1.0 to 1.8 s in six runs, against 0.4 to 1.3 s before the fix of 5012. It had a table of names of about 2 MB in all six, and the earlier build had a table in two. Probably only the sealed pages needed that table, and leaving it out of the first step would do. That was not tried.

**Cost.** A quiet cell with a large state needs its save again, as [5012](bug-5012-a-cell-is-lost-near-a-windows-end.md) says.

**Test.** None of its own, since the code is gone.
