# Bug 167: the list mixed two clocks after an unchecked boot

**How it showed.** A host booted an hour slow and cut off, and its daemon restarted. 3.6 s was billed as 3,321, and 45.7 s as 30. Found by a tester.

**Cause.** The list's `time` was by the slow clock, its outage by the old one, and a listed event had the floor to which it had been moved.

**Fix.** Every time of this boot is given by the present clock, and the list says `unchecked`. The tracker then lays the earlier boot's times just before this one's, and dates their events by a backfill. The table of sandboxes no longer orders an event of a slow clock against those of other clocks.

**Cost.** If the clock steps back by less than the uptime while the daemon is down and the host has yet to learn the time, a missed renew from before the step can be dated early by that much.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.

**Still open.** That cost can leave time unbilled: 70 s as 66 in `TestAnAbsenceIsBilledThoughAnUncheckedClockStepsBackInIt`. Before the check, an append's time goes by the clock that showed it, and a backfill's is taken to be from before the boot. So no request can say "by the present clock". Taking a backfill's time that way if it lies in this boot would misdate the events from before a slow boot.
