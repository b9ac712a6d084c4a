# Bug 5023: a step back just after a crash reordered changes

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** An agent was killed just after it saved a start, and the clock stepped back 2 s. The end then landed before the start, in spite of its uptime: 15 s for 0.6.

**Cause.** A start that finds a step takes the events after the last mark for ones that were read after the step. So the start seemed to be later than the end's uptime.

**Fix.** If no mark has seen the step, and a record's time fits the earlier clock, its events may be by that clock. An event with an exact reading then follows them.

**Cost.** None that was measured.

**Rejected, and what is left.** Taking every such event for one of the earlier clock reordered a held wake in `TestP9AnOvertakenEvent…`. The record's own time rules that out.

**Tests.** `TestBug5023…`.
