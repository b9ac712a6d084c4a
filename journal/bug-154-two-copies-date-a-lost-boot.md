# Bug 154: two copies of a journal date one lost boot differently (open)

**How it shows.** A cut-off host stamps by a wrong clock, its journal is copied, and both copies start in a new boot. One lands some of those events, and the other the rest. The time between the two parts is billed wrongly, by up to the time between the copies' starts. The review of release 0.2.0 found it in 3 of 1,000 seeds, as part of bug 110.

**Cause.** The boot-time clock that would date the events is gone, so each copy guesses from its own next boot.

**What would mend it.** The second copy could take its shift from an event that the first has landed. The welcome does not give that event's time, so it would have to read the log before it settles. That has not been tried.

**Tests.** `TestP9TwoCopiesDateALostBootAlike` shows it. The simulation's `checkDuration` leaves these stamps out.
