# Bug 730: carried events passed for misnamed events of release 0.2

**Showed.** In seed 9 of `TestBoots`, a copy of a journal carried 70 events into a new epoch. Another copy's events had left the log by then. The 70 were given up, and their epoch stalled as `damaged` until its loss was declared. No release has this bug.

**Cause.** The last fix of [bug 276](bug-276-restore-in-place-lands-twice.md) owes an event whose record names no run, if its possible twin has left the log. A carried record names no run either, whichever release saved its events.

**Tried.** Trusting all carried events lands release 0.2's twice again, as they can be carried before the cell knows of their twins.

**Fix.** A carried record has a flag that says that its source named a run. Release 0.3 ignores the flag. Events that release 0.3 carried and did not land have no flag, and can still stall in this way.

**Test.** `TestP1CarriedEventsLandThoughAnotherCopysHaveLeftTheLog` failed before the fix.
