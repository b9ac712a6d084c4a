# Bug 6202: a silent cell's unsealed events waited behind sealed ones

**Area.** biller

**Found by** a model that tried to break the fix of bug 5012, on real processes.

**Showed.** With a small state and 5 MB/s to PostgreSQL, a biller that was killed 5.5 s after a cell's destruction billed 183,000 of 264,000 tokens. Before that fix it billed all.

**Cause.** That fix made a tail reach back to the last checkpoint, and it was still one transaction. The small state was saved at once, so the sealed pages only delayed the others.

**Fix.** The unsealed pages are stored first and alone, as before. The whole tail then replaces them, but only if it is shorter than a save.

**Cost.** Those pages may be written twice.

**Test.** `TestBug6202UnsealedPagesWaitForNoSealedOnes`.
