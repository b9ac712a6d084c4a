# A failed sync lost later windows in a power cut

**How it showed.** One sync failed under SQLite. The biller was restarted and closed more windows. After a power cut, 10 of 3,040 rows were left.

**Found by.** The review of release 0.2.0.

**Cause.** The kernel went on serving the pages that it had failed to write. The restart took that commit as part of the log and added to it, and on disk the log ended at the hole.

**Fix and cost.** A biller writes the log over itself and syncs it when it opens the file, under the write lock. Emptying the log would do as well, but must wait for readers. A count whose sync failed is no longer taken as durable either. It costs one write of the log at each start.

**Tests.** `TestABillerWritesTheLogAgainBeforeItAddsToIt` and `TestACountWhoseSyncFailedIsNotTakenForDurable`. They cut no power; the review's case does. One run of that case could not open the file afterwards. The kernel's log showed that its file system had been shut down and never mounted afresh, so that run said nothing of the biller.
