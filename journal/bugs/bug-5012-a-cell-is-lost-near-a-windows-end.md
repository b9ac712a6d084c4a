# Bug 5012: a cell that was lost near a window's end took billed events with it

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A cell was destroyed 3 s before the end of an hour, and the biller was killed 6 s later. With `--lost-cell`, 21,000 of 65,500 tokens were billed.

**Cause.** A silent cell's tail has only the events of unsealed slices, so the biller also asks for a save. That was put off near a window's end, and while windows waited for the writer.

**The same mistake elsewhere.** If all that was read of the cell was in sealed slices, the tail was empty, and no save was asked for at all.

**Fix.** A silent cell always asks for a save, which is made as soon as the sealed slices are billed. The window cannot close without that cell anyway.

**Still open.** A large state takes longer to save than the manual's 5 s. Ten million sandboxes are 1.2 GB, which is 10 s of a 1 Gbit/s link. The transcript cannot stand in for that save: it lacks the amounts of meters, and all but the end of a long window. Keeping the cell's own batches back to the last save would be more bytes still. So only writing every event as it is read would meet 5 s, which [filled the database](bug-3660-transcripts-fill-the-database.md). A biller that is told to stop could also wait for this save and the tail, where it now gives them 5 s. That was not built.

A close no longer waits for that save if the cell comes back ([journal 2240](../2240-a-save-stops-no-billing.md)).

**Test.** `TestBug5012ALostCellKeepsWhatWasReadOfItNearAWindowsEnd`, with a tail and with none. `TestBug5012ALostCellKeepsWhatWasReadOfItThoughSavingIsSlow` shows what is open.
