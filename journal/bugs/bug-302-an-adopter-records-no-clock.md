# Bug 302: the simulation credited a journal with an adopter's looks at the clock

**Showed.** In seed 188 of `TestP1ToP8` at commit 1c84b0e, a caller's time that was 5.8 s ahead was billed 19 s early. Later commits changed what the seed does, and it passed by chance.

**Found by** a run of the test suite.

**Cause.** The check asked for more than the journal recorded. An adopter had run since the boot, the wall clock stepped 25 s forward, and then an agent started. An adopter records no clock, so the journal took the fast clock to have run since the boot. That clock had then shown the caller's time, to within the skew, and the present one had not. The check knew from the adopter's process when the step had come, and so did not count that reading as one that the caller could have taken.

**First fix.** The check was loosened: a stretch of the wall clock could have begun at any time since an agent last ran in that boot.

**Fix.** An adopter cannot tell the host's machine in a new boot from another, so its looks are kept aside with the spells (`aside.go`). An agent takes them as the journal's if they are of its own boot, or of the last that an agent ran in. The check is as strict again as it was.

**Cost.** An adopter writes the spells once, and again at each step of its clock, and it syncs the mark for as long as it runs. Both have a new JSON field, so their versions stay.

**What stays loose.** A start that fails may not have recorded the clock, so the check places no step after it. A disk that refuses the write leaves the next start just what it would have had with no such start.

**Tests.** `TestP9AnAdoptersLooksSayWhenTheClockStepped` and `TestP9AnAdoptersWrongClockCountsOnlyInABootOfTheHosts`.
