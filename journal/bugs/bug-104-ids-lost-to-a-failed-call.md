# Bug 104: a failed sync or read lost ids

**Showed.** The log of ids failed a sync with `ENOSPC`, or a sorted file failed one read. A retry was then saved twice.

**Found by** the review of release 0.2.0.

**Cause.** A later sync that succeeded was taken to cover the pages that the failed one had dropped. `EIO` counted as damage, so the file was rebuilt from segments that had gone.

**Fix.** A log whose sync failed is written again before the next, or replaced from memory. A refused read gives 503, or fails the start, for a minute before it counts as damage. Ids that are really lost move the horizon, as in [bug 19](bug-019-forgotten-ids.md).

**Cost.** Appends with ids can get 503 for that minute.

**Tried.** At first a segment stayed until its ids were synced. On a full thin volume nothing could then make room. After three such failures it now goes, once the limits record that its ids are needed.

**Tests.** `TestP1ASyncOfTheIDsThatFailedIsNotDoneByTheNext`, `TestP1IDsThatCannotBeSyncedKeepNoLandedSegmentForGood` and `TestP1AnIDFileThatCannotBeReadForAMomentIsKept`.

The review's case for the sync gave no verdict on our machine, with 0.2.0 too: after its power cut, the image came back with every read failing. A copy of the case that mounts a copy of the image fails with 0.2.0, and now gets a 400.
