# Bug 2361: a damaged copy can land events again after the log has expired

**Open.** No test shows the double bill.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** It has not been reproduced. A damaged copy from the middle of a run lands the rest of that run, which a later image may have landed too.

**Cause.** Damage hides the checksum that tells a copy from its original, and the log no longer has the events.

**Why it is open.** No fix has been tried. Stalling would make a damaged original lose readable events, which `TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun` forbids.
