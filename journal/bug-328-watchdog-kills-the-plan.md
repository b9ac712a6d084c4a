# Bug 328: the watchdog killed an agent that was planning a new epoch

**Showed.** A host saved 70 million events while cut off, and was declared lost. At every start it then gave no ping for over 10 s, and was killed.

**Found by** a tester.

**Cause.** To find the unreadable events, the plan decoded the whole backlog in one call under the lock.

**Fix.** It checks the records' checksums and decodes none, 16 segments at a time, with a new handshake between steps as in the copy.

**Cost.** A handshake for each step. Damage that comes between steps makes the plan stale, as it does during the copy.

**Not covered.** A recall that meets events with no ids, and a plan in a recovered cell, still decode a backlog in one call. Neither was measured.

**Test.** `TestP8ANewEpochForALongBacklogIsPlannedInSteps`.

**Still open.** `TestP8ARecallReadsALongBacklogInSteps` and `TestP8ARecoveredCellsNewEpochForALongBacklogIsPlannedInSteps` show that one step reads every segment. Neither times it. No fix has been tried.
