# After two recoveries, queries of the archive found a version that was not billed

**How it showed.** A window was archived, sealed again with a loss after a recovery, and billed so. The cell was recovered again before an archiver reached it. The billed version went to `resealed/`, and queries found 18 events where 11 were billed.

**Found by** a tester, which is a model.

**Cause.** The fix of bug 122 took the archived version for the billed one if the window was before the end of the last recovery's bills. That does not say which life billed it.

**Fix.** `cell recover --bills` gives the cell the digests of the last 1,024 closed windows, and a checkpoint for the archive has them. The cell's version takes the archived one's place if it has the billed digest. If an earlier recovery put it in `resealed/`, it is moved back, since the cell may no longer retain it. Keeping the end of each life's bills was considered instead, and cannot tell which version a life between had.

**Cost.** One more request, and optional fields in the log's entry and in a checkpoint: about 20 KB in the ledger of a recovered cell, and those digests again in each archived checkpoint. The command also reads the table `windows`. Older windows, and those that are closed for only some tenants, keep their first version. A billed version that no archiver saw and the cell no longer has cannot be archived.

**Tests.** `TestQueriesOfTheArchiveFindTheVersionThatWasBilledInALifeThatNoArchiverSaw` and `TestTheBilledVersionComesBackFromWhereItWasSetAside`.
