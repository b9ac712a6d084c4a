# Bug 2358: a retry lands twice if its first try has left the log

**Open.** `TestARetryShipsIfItsFirstTryHasLeftTheLog` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A retry goes to another journal of the host, which is cut off until the first try has expired. It lands again, and is not listed as `maybe_billed`.

**Cause.** Nothing in reach has the id.

**Why it is open.** No fix has been tried. The journal knows that the log is too short, but no field of an event can tell the biller so. That needs a new level.
