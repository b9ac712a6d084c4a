# Bug 2370: after a full disk and a restart, the events that had waited were refused

**Found by** a model that tested from outside.

**Showed.** A copy-on-write disk filled, and the agent restarted. All 198 events that had waited got 400, and were never billed.

**Cause.** The last commit's id could not be logged, and its segment was deleted all the same. No later record could date the lost id, so the start moved the horizon to the end of the outage.

**Fix.** The name of an empty file, `ids-*.reach`, then has the latest time that a retry of those events can have. A start moves the horizon no further.

**What failed.** Keeping the last segment until its ids are safe left a thin volume with no way to make room.

**Cost.** One more file, which release 0.4.0 ignores: see [bug 2380](bug-2380-going-back-after-a-full-disk.md). If the disk has no room even for its name, the queue is refused as before.

**Test.** `TestP1EventsThatWaitedForRoomAreTakenAfterARestart`.
