# Bug 12: a late retry by a clock known to be wrong

**How it showed.** The wall clock was known to be ten minutes off, and a retry came 11 s late. 5 s was billed as 12.7 or 0.7. Found by the review of release 0.2.0.

**Cause.** A time was taken for the wrong clock's only within `--max-skew` of its present reading.

**Fix.** Any time that the wrong clock has shown is corrected first, and then moved up to the floor if it must be. See [bug 9](bug-009-a-slow-clocks-time.md).

**Tests.** `TestP9ALateEventByAWallClockKnownToBeWrongKeepsItsTime`.
