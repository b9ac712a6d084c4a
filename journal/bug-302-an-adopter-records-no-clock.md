# Bug 302: the simulation credited a journal with an adopter's looks at the clock

**Showed.** In seed 188 of `TestP1ToP8` at commit 1c84b0e, a caller's time that was 5.8 s ahead was billed 19 s early. Later commits changed what the seed does, and it passed by chance.

**Found by** a run of the test suite.

**Cause.** The check was wrong. An adopter had run since the boot, the wall clock stepped 25 s forward, and then an agent started. An adopter records no clock, so the journal took the fast clock to have run since the boot. That clock had then shown the caller's time, to within the skew, and the present one had not. The check knew from the adopter's process when the step had come, and so did not count that reading as one that the caller could have taken.

**Fix.** A stretch of the wall clock can have begun at any time since an agent last ran in that boot. The event must still be billed at one of the readings.

**Why the adopter records nothing.** It cannot tell the host's machine in a new boot from another, whose wall clock dated none of the host's events. Its looks could be kept aside, and used if an agent later starts in the same boot. That was not built. It would only narrow when a step came, which matters for a caller's time that both clocks can have shown. "What is not promised" says who looks.

**Test.** With this change alone, the seed passes at that commit.
