# Bug 2421: ending a jam moves granted and held events (open)

**Found by** a model that tested the fix of bug 2077 from outside. That fix caused it.

**Showed.** Claims that a host saved under a grant, behind its moved backlog, landed up to 13 s late. So did a held event at the end of a long backlog, by 41 s. Totals were right, by adjustments.

**Cause.** [Ending a jam](../651-ending-a-jam.md) moves every unlanded event that is before its time.

**Why it is open.** Such an event lands after the whole backlog, and its window cannot seal until then. So it either moves, or the store stays full for every host until an operator adds room. That was judged worse. Dropping events from the middle of the log has not been tried.

**Test.** `TestABacklogWithLateEventsDrainsThroughASmallStore` expects the failure, for a grant.
