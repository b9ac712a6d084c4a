# Bug 2363: a forced exit charged a sandbox that had moved and ended

**Found by** a model that tried other fixes from outside. No release has the bug.

**Showed.** Another host adopted and reaped a tracker's sandbox. The first host's agent then exited with `--retire-on-exit=force`, before any `missing` note was saved. 2 s were billed as 8, or as 25 if the daemon had stopped first. Nothing was listed.

**Cause.** The fix of bug 2015 saved a `sign` with the reap, so the first host's stay seemed to have gone on until the exit.

**Fix.** The exit saves no sign. [Its reap says that it is forced](../612-what-a-forced-reap-says.md), and rule 9 decides whether it counts.

**Cost.** A biller of your own needs the new part of rule 9, or it bills a forced exit as release 0.4.0 did.

**Tests.** `TestP9AForcedExitProvesNothingOfASandboxThatHasMoved`, `TestP9BillsWithForcedExitsAreThoseOfTheNaiveRules`, and the forced reaps in `billingtest.TrackedCases`.
