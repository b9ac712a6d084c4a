# Bug 2370: after a full disk and a restart, the events that had waited were refused

**Found by** a model that tested from outside.

**Showed.** A copy-on-write disk filled, and the agent restarted. All 198 events that had waited got 400, and were never billed.

**Cause.** The last commit's id could not be logged, and its segment was deleted all the same. No later record could date the lost id, so the start moved the horizon to the end of the outage.

**Fix.** The segment with the last events stays until its ids are safe.

**What is left.** An earlier segment can still go with unlogged ids, since nothing else may free room. The horizon then passes only the next record.

**Cost.** Up to one segment's room.

**Test.** `TestP1EventsThatWaitedForRoomAreTakenAfterARestart`.
