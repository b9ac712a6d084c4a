# Bug 2258: a slow clock shortened a lost cell's loss

**Found by** a model that read release 0.4.0.

**Shows.** By reading: on a machine whose clock is slow, the last windows before `--lost-cell` would not record the loss.

**Cause.** The loss ended at the biller's own time.

**Fix.** It ends at the latest of that and the other cells' clocks.

**Cost.** None.

**Test.** `TestBug2258ALostCellsLossLastsToTheOtherCellsPresent`.
