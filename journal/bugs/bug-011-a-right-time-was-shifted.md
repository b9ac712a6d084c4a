# Bug 11: a right time was shifted

**How it showed.** A time from before a pause was shifted by the pause, and 2 s was billed as 602. So were one from after a pause while cut off, and one from before a slow boot. Found by the review of release 0.2.0.

**Cause.** A spell claimed every time near its own, back to five minutes before it began, and shifted the rest of its records too.

**Fix.** Only a time that the wrong clock can have shown goes by it. The others are saved in records that say so. See [bug 9](bug-009-a-slow-clocks-time.md).

**Tests.** `TestP9ATimeFromBeforeAPauseIsNotShiftedByIt`, `TestP9ARightTimeAfterAPauseKeepsItsTime`, `TestP9AnEventFromBeforeASlowBootKeepsItsTime`.
