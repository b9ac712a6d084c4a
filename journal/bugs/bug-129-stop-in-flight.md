# Bug 129: a stop that was in flight at a tracker's start was undone

**How it showed.** The agent stalled, and the daemon was killed while it waited for an end, and started again. 4 s was billed as 0. Found by a tester.

**Cause.** The list was read before the stop was saved. The stop then came back as a duplicate, so the listed run seemed to be another one, and was reaped at its claim.

**Fix.** The lookup of [bug 149](bug-149-tracker-guessed-at-its-history.md) waits for any sync under way, and is made again if the list changes meanwhile. A change that it called new counts, even if its append then says duplicate.

**Tests.** The stops in flight in `TestATrackerTakesUpAHistory`, and `TestATrackerBillsWhatRanThroughHardStarts`.
