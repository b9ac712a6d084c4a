# Bug 156: a retry that a fast clock had dated was saved twice

**Showed.** In seed 194 of the simulation, damage took an id. Its retry had a time from a wall clock that had been an hour fast, and was saved again.

**Found by** the simulation, once it retried on damaged journals.

**Cause.** The journal corrected the time to place the event, but compared the uncorrected one with what had been forgotten.

**Fix.** The earlier of the two is compared. Seed 54 of `TestP9` then showed the same of a slow clock's time, which the fix for bug 143 had exempted. That is now exempt only if its true time is later than what was forgotten, or is not known yet.

**Cost.** None.

**Tests.** `TestP1ARetryThatAWrongClockHasDatedIsJudgedByItsTrueTime`.
