# Bug 150: a small step corrected right times

**How it showed.** A rebooted host's clock stepped by 195 ms before the time was known. Callers' times from after the step were changed by that much, and marked `clock_fault`. The fix of bug 9 brought this in, so no release has it. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** A stretch of the wall clock in which nothing was saved has no spell, and was judged by the nearest one.

**Fix.** It stands if it was within `--max-skew` of the true time, as a spell does.

**Tests.** `TestP9ASmallStepOfAnUncheckedClockCorrectsNoLaterTime`.
