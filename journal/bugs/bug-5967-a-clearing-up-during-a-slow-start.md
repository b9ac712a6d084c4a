# Bug 5967: an end from during a slow start charged the absence

**Area.** trackers

**Found by** a model-run test of the fix of bug 5321. 0.6.0 has it too.

**Showed.** A daemon read its lists, and dated a dead sandbox's end while its tracker waited 2 s for the agent. 18 s were charged for 2, with no mark.

**Cause.** The client marked that end, but a first tracker went by the time at which it had assumed the end itself.

**Fix.** The mark always counts.

**Cost.** None.

**What is left.** A Go daemon's end from within its call of `Track` still counts as the run's true end.

**Test.** `TestBug5967…`.
