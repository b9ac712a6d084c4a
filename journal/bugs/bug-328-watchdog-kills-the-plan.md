# Bug 328: the watchdog killed an agent that was planning a new epoch

**Showed.** A host saved 70 million events while cut off, and was declared lost. At every start it then gave no ping for over 10 s, and was killed.

**Found by** a tester.

**Cause.** To find the unreadable events, the plan decoded the whole backlog in one call under the lock.

**Fix.** It checks the records' checksums and decodes none, 16 segments at a time, with a new handshake between steps as in the copy.

**Cost.** A handshake for each step. Damage that comes between steps makes the plan stale, as it does during the copy.

**Test.** `TestP8ANewEpochForALongBacklogIsPlannedInSteps`.

**Second fix.** A recall and a plan in a recovered cell still decoded a backlog in one call. Now a step has 16 segments for all such work (`steps.go`). A recall keeps its place, and goes on in attempts that need no connection. The plan's questions all became one: which events are before their tenant's time. A closed segment keeps its answers (`outline.go`), under a key that ignores times beyond its own, so a watermark that moves does not start the work again. The check for grants, by a journal that does not own its epoch, goes the same way.

**Its cost.** A handshake for each step of a plan, at most five a second. A list of its tenants, in memory, for each segment that was asked about. The host shows as absent during a recall's steps, as it did during the one call.

**What is left.** A welcome for an earlier epoch still checks that epoch's checksums in one call, as a start does the whole backlog's. A segment that is damaged, or has had 16 different answers, is decoded outside the limit, so that the work always ends.

**Its tests.** `TestP8ARecallReadsALongBacklogInSteps` and `TestP8ARecoveredCellsNewEpochForALongBacklogIsPlannedInSteps` showed the bug, and now pass. `TestP1ARecallInStepsLeavesOutEveryRetry` appends between the steps. They count segments, and time nothing.
