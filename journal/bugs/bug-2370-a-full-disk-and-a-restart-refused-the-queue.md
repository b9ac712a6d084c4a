# Bug 2370: after a full disk and a restart, the events that had waited were refused

**Found by** a model that tested from outside.

**Showed.** A copy-on-write disk filled, and the agent restarted. All 198 events that had waited got 400, and were never billed.

**Cause.** The last commit's id could not be logged, and its segment was deleted all the same. No later record could date the lost id, so the start moved the horizon to the end of the outage.

**Fix.** The name of the file of limits, which a full disk can change, then also has the latest time that a retry of those events can have. A start moves the horizon no further.

**What failed.** Keeping the last segment until its ids are safe left a thin volume with no way to make room.

**Cost.** A longer form of that name, which release 0.4.0 does not read.

**Test.** `TestP1EventsThatWaitedForRoomAreTakenAfterARestart`.
