# Bug 2289: `--lost-cell` discards what was read beyond the last checkpoint

**Found by** a model that destroyed cells on real processes. Release 0.4.0 has it too.

**Shows.** A reap with 500 tokens was in the provisional rows when its cell was destroyed. After `--lost-cell` no token was billed, and the sandbox was charged for its lease. Only the windows up to the restart list the loss.

**Cause.** A checkpoint has only sealed slices. The last minutes, and all that came during a stall of the fleet, are in memory alone, and `--lost-cell` needs a restart.

**Still open.** No fix has been tried. The biller would have to store a silent cell's unsealed batches, and read them in that cell's place.

**Test.** `TestBug2289ALostCellKeepsWhatWasReadOfItDuringAStall` expects the failure.

**Ended** by [storing the silent cell's tail](../1341-a-silent-cells-tail.md). The test now requires the exact bills, and `TestBug2289ALostCellIsListedUntilItsLastLeaseEnds` the loss.
