# Bug 5012: a cell that was lost near a window's end took billed events with it

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A cell was destroyed 3 s before the end of an hour, and the biller was killed 6 s later. With `--lost-cell`, 21,000 of 65,500 tokens were billed.

**Cause.** A silent cell's tail has only the events of unsealed slices, so the biller also asks for a save. That was put off near a window's end, and while windows waited for the writer.

**The same mistake elsewhere.** If all that was read of the cell was in sealed slices, the tail was empty, and no save was asked for at all.

**Fix.** A silent cell always asks for a save, which is made as soon as the sealed slices are billed. The window cannot close without that cell anyway.

**Cost.** If the cell comes back during that save, the close waits for it. A large state still takes longer to save than the manual's 5 s.

**Test.** `TestBug5012ALostCellKeepsWhatWasReadOfItNearAWindowsEnd`, with a tail and with none.
