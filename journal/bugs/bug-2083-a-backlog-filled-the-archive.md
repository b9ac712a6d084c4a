# Bug 2083: after an outage, the archiver filled a volume that had room

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A volume of 13 MiB held 8.7 MiB if the archiver never stopped. After an outage longer than `--retain`, it stuck at 96,000 of 160,000 events.

**Cause.** The backlog's log was copied first, and none of it could be deleted until every window was written. A window that found no room freed nothing, and neither did a bucket's quota.

**Fix.** Either kind of write, and either kind of bucket, has the archiver [give up old log](../650-log-that-the-archive-may-give-up.md).

**Cost.** If the cell is destroyed while a full archive catches up, the windows that it has yet to write are gone.

**Test.** `TestBug2083ABacklogIsArchivedInTheRoomOfItsWindows` and `TestABucketOverItsQuotaIsFull`.
