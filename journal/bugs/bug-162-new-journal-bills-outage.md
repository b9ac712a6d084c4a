# Bug 162: a tracker on a new journal billed its machine's outage

**How it showed.** A machine was down for 20 s to have its disk replaced. 8 s was billed as 29. Found by a tester.

**Cause.** A new journal gave no time of boot, so a sandbox was renewed from its last change.

**Fix.** The list always has `up`. An unlisted sandbox whose last change is from before that is woken now, as after any reboot.

**Cost.** If such a sandbox was restored long before its journal was replaced, the daemon's absence is charged only up to the lease: the history has no record of a restoring.

**Tests.** "a journal that was replaced while the machine was down" in `TestATrackerTakesUpAHistory`.
