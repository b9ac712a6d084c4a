# Bug 10: the five minutes after a correction never ended

**How it showed.** Eight hours after a clock that was eight hours fast had been corrected, a fresh hold was billed eight hours early. Found by the review of release 0.2.0.

**Cause.** A hold was given to any spell that had shown its time, and the five minutes were not held against the present.

**Fix.** A token names its clock, so a hold needs no guess. Three of its eight random bytes now do that. A wrong clock that ended more than five minutes ago claims a caller's time only if that time is still in the future. See [bug 9](bug-009-a-slow-clocks-time.md).

**Tests.** `TestP9AHoldHoursAfterACorrectionKeepsItsTime`, `TestP9ALateEventHoursAfterACorrectionKeepsItsTime`, `TestP9AHoldTakenJustAfterACorrectionKeepsItsTime`.
