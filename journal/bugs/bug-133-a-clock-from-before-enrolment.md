# Bug 133: a clock from before enrolment was forgotten

**How it showed.** A new host's wall clock stepped while its agent was down, before it had enrolled. A time from the first clock was then taken for a reading of the second. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** A journal with no epoch neither saved what its wall clock had shown, nor took it up from the mark, and looked at it only at a start or a welcome.

**Fix.** It does all three, for the present boot.

**Tests.** `TestP9ATimeFromBeforeEnrolmentKeepsItsClock`, `TestP9AJournalWithNoEpochWatchesItsWallClock`.
