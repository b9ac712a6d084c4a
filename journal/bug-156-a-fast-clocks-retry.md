# Bug 156: a retry that a fast clock had dated was saved twice

**Showed.** In seed 194 of the simulation, damage took an id. Its retry had a time from a wall clock that had been an hour fast, and was saved again.

**Found by** the simulation, once it retried on damaged journals.

**Cause.** The journal corrected the time to place the event, but compared the uncorrected one with what had been forgotten.

**Fix.** The earlier of the two is compared.

**Cost.** None.

**Tests.** `TestP1ARetryThatAFastClockHasDatedIsJudgedByItsTrueTime`.
