# Bug 2294: a new cell at a lost cell's address passes for it after a restore

**Found by** a model that tested restores on real processes. Release 0.4.0 has it too.

**Shows.** The database is restored from between `--lost-cell` and the new cell's `--add-cell`. If that cell is silent for the biller's first 5 s, windows close without it. 100 of 1,000 tokens were billed.

**Cause.** A lost cell's recorded addresses excuse a silent `--store` for ever.

**Still open.** No fix has been tried. One is to excuse it only while `--lost-cell` is given. Every other biller that starts with the lost cell's `store` line would then wait.

**Test.** `TestBug2294ASilentStoreAtALostCellsAddressIsAwaited` expects the failure.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md) and by names: only a store with a dropped cell's name may be silent. See `TestBug2286OnlyADroppedCellsOwnNameMayBeSilent`.
