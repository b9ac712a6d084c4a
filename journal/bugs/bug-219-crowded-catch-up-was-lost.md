# Bug 219: a tracker that was killed as it caught up lost the absence of dropped sandboxes

**How it showed.** With 18,000 sandboxes and a second kill, 1,063,876 s was billed as 945,196. Found by a tester.

**Cause.** A sandbox that the list has dropped is taken to be within a step of the latest that is listed. But a tracker caught up one sandbox after another.

**Fix.** That is now true. With over 1,000 sandboxes, or an incomplete list, a tracker saves its events in the order of their times, to within a step. If the latest listed event is a wake after a reboot, a dropped sandbox from before the reboot gets that wake too. If none is listed, it is reaped at the outage.

**Cost.** A crowd's waiting events are sorted before each append, and a new change waits for all of an earlier backlog. A dropped sandbox may get a wake that it did not need, which adds no time. A tracker of release 0.2.0 that was killed as it caught up kept no such order.

**Tests.** `TestATrackerBillsItsAbsences`, in half of whose seeds the list has room only for the sandbox that is furthest on.

**Not tried.** Renewing every dropped sandbox from its last change would save up to a day of renews for each, at every start.
