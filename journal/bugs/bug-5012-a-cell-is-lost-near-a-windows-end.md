# Bug 5012: a cell that was lost near a window's end took billed events with it

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A cell was destroyed 3 s before the end of an hour, and the biller was killed 6 s later. With `--lost-cell`, 21,000 of 65,500 tokens were billed.

**Cause.** A silent cell's tail has only the events of unsealed slices, so the biller also asks for a save. That was put off near a window's end, and while windows waited for the writer.

**The same mistake elsewhere.** If all that was read of the cell was in sealed slices, the tail was empty, and no save was asked for at all.

**Fix.** A silent cell always asks for a save, which is made as soon as the sealed slices are billed. The window cannot close without that cell anyway.

**Second fix.** A large state takes longer to save than the manual's 5 s: ten million sandboxes are 1.2 GB. The operator's next step ended that save, whether it was a restart or a second biller with `--lost-cell`. Now a biller that is told to stop first finishes the tail and the save, for as long as they come nearer within a minute. `--lost-cell` waits while any other biller says that it is working. Tails are stored 1 MiB to a round trip, and no longer 64 KiB.

**Cost.** A stop can take as long as a save. A second signal still ends it.

**Still open.** A kill or a power cut in the seconds that the save takes. A short tail that reached back to the last checkpoint spared a quiet cell that save, but was [undone](bug-6202-unsealed-events-waited-behind-sealed-ones.md). The transcript cannot stand in for that save: it lacks the amounts of meters, and all but the end of a long window. Keeping all of a busy cell's batches back to the last save would be more bytes than the state. Until either is stored, a history with those events and one without leave the same database. So only writing every event as it is read would meet 5 s, which [filled the database](bug-3660-transcripts-fill-the-database.md).

A close no longer waits for that save if the cell comes back ([journal 2240](../2240-a-save-stops-no-billing.md)).

**Test.** `TestBug5012ALostCellKeepsWhatWasReadOfItNearAWindowsEnd`, with a tail and with none. `TestBug5012ALostCellKeepsWhatWasReadOfItThoughSavingIsSlow` has the second fix, and `TestAStopWaitsForNoRescueThatStandsStill` its limit. `TestBug5012AKillLosesNothingOfASilentCellThoughSavingIsSlow` shows what is open.
