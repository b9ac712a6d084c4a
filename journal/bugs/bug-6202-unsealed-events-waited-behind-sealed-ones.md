# Bug 6202: a silent cell's unsealed events waited behind sealed ones

**Area.** biller

**Found by** a model that tried to break the fix of bug 5012, on real processes.

**Showed.** With a small state and 5 MB/s to PostgreSQL, a biller that was killed 5.5 s after a cell's destruction billed 183,000 of 264,000 tokens. Before that fix it billed all.

**Cause.** That fix made a tail reach back to the last checkpoint, and it was still one transaction. The small state was saved at once, so the sealed pages only delayed the others.

**Fix.** The unsealed pages are stored first and alone, as before. The whole tail then replaces them, but only if it is shorter than a save.

**Cost.** Those pages may be written twice.

The script then passed in one run of two. Its unsealed events are 2.6 MB, and in most runs their generation's table adds 2.1 MB, which is a second of that link. The build from before the fix of 5012 stored the same table in one run of two, and then took as long. That margin is part of [5012](bug-5012-a-cell-is-lost-near-a-windows-end.md).

**Test.** `TestBug6202UnsealedPagesWaitForNoSealedOnes`.
