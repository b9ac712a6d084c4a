# Bug 347: a caller's right time from a lost boot is moved by a guess

**Showed.** `TestP10` failed P5 with seed 9600130, at commit 4619dc6: an event whose time was within 0.13 s of the truth was moved 0.25 s later, as a clock fault. With other clocks the error is larger: the test has 20 s.

**Found by** the simulation, and traced by a model.

**Cause.** A boot began an hour slow and stamped an event. Its wall clock was then corrected, and the host rebooted before it had reached the cell. In the next boot a caller gave a time that the corrected clock had shown. The journal ties that time to the lost boot's slow clock, by the step between the two, and so gives it the shift that it guesses for that clock. Here the guess is the next boot's error. The corrected clock had dated nothing in its own boot, and is not taken as evidence.

**Fix.** The chooser looks at the lost boot's other wall clocks. One that could have been right outweighs a guess. One that followed the stamps and gave a saved event its time counts as if it had stamped, as it would have had that event been appended in its own boot. No format changed.

**Cost.** A later clock that was a fault, and that happens to lie between the floor and the next boot, now dates the boot in the place of the guess. Durations stay exact either way.

**What no fix can mend.** Both clocks can fit, and the caller's time come only once the stamps are final. A boot that began 20 s slow and was corrected leaves the same readings as one 20 s earlier that began right and then ran fast. The time is then put on the stamps' clock, which keeps the run's length in both. The simulation has no excuse for that, so a rare seed can fail on it.

**Tests.** `TestP9ACallersRightTimeFromALostBootsCorrectedClockIsKept` and `TestP9ALostBootGoesByItsCorrectedClock`. `TestP9ARunKeepsItsLengthIfEitherOfALostBootsClocksCanBeRight` pins the limit. With the fix, a seed of `TestP1P2P5ThroughCrashesCutsAndClockSteps` has a caller's time that its append moved and that lands as it was given. That test took this for an error, and now allows just that.
