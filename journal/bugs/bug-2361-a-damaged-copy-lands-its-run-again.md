# Bug 2361: a damaged copy can land events again after the log has expired

**Found by** a model that read the limits of release 0.4.0.

**Showed.** With a clone of the running process, a damaged copy from the middle of a run lands the rest of that run, which a later image had landed too.

**Cause.** Damage hides the checksum that tells a copy from its original, and the log no longer has the events.

**Fixed part.** At level 2 its meters land marked, as in [bug 2358](bug-2358-a-retry-ships-after-the-log-expired.md).

**Why it stayed open.** Stalling would make a damaged original lose readable events, which `TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun` forbids.

**How it ended.** At level 3 [the ledger records that a run has forked](../1353-forks-and-heirs.md), and a damaged copy of that run stalls as `damaged`. The test is `TestBug2361ADamagedCopyOfAForkedRunStalls`.
