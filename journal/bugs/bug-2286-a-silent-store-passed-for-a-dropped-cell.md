# Bug 2286: any silent `--store` passed for a dropped cell

**Found by** a model that tested restores on real processes. Release 0.4.0 has it too.

**Showed.** After a restore from before `--add-cell`, that cell was silent for 10 s. The biller took it for one that was dropped long ago, and billed 100 of 1,000 tokens.

**Cause.** It only compared the numbers of silent sources and of dropped cells.

**Fix.** The pin records each cell's addresses. A silent source passes for a dropped or lost cell only if it has one of those. A cell that 0.4.0 dropped has none recorded, so there only [bug 2281's rule](bug-2281-a-restore-forgets-a-resumed-cell-that-is-slow.md) applies.

**Test.** `TestBug2286OnlyADroppedCellsOwnAddressMayBeSilent`.

**Area.** biller
