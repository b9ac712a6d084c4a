# Bug 167: the list mixed two clocks after an unchecked boot

**How it showed.** A host booted an hour slow and cut off, and its daemon restarted. 3.6 s was billed as 3,321, and 45.7 s as 30. Found by a tester.

**Cause.** The list's `time` was by the slow clock, its outage by the old one, and a listed event had the floor to which it had been moved.

**Fix.** Every time of this boot is given by the present clock, and the list says `unchecked`. The tracker then lays the earlier boot's times just before this one's, and dates their events by a backfill. The table of sandboxes no longer orders an event of a slow clock against those of other clocks.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.

## A step back while the daemon is down

That fix left one case: 70 s was billed as 66. Before the check, an append's time goes by the clock that showed it, and a backfill's is taken to be from before the boot. So no request could say "by the present clock", and the missed renews from before a step back were dated early.

**Fix.** An unchecked list names its `clock`, by its boot and offset, and a backfill can give that name. It holds though the clock steps again or is checked before the backfill comes. A seeded test then found two more causes:

- The table of sandboxes compared the times of two unchecked clocks as they stood, so it ignored events after a step back, and forgot over a restart which clock had given a time. It now converts between the clocks of one boot, and stores which it has.
- After a step of a whole number of renew intervals, a new renew had the id of an old one, and was dropped as its retry. The id of a tracker's own event now says which clock dated it.

**Cost.** `Backfill` takes a `Clock`, and the file `running` has two more fields for a sandbox. After a step, or before the check, a renew that was in flight when a tracker died can be saved again by the next. That changes no charge.

**A bug that this exposed.** The longer file no longer fitted in a test of a full disk. A file that failed to grow kept the part that was written, and so the last room. It is now cut back.

**Tests.** `TestAnAbsenceIsBilledThoughAnUncheckedClockStepsBackInIt` and `TestATrackerBillsItsAbsencesThoughAnUncheckedClockSteps`.
