# Bug 347: a caller's right time from a lost boot is moved by a guess (open)

**Showed.** `TestP10` failed P5 with seed 9600130, at commit 4619dc6: an event whose time was within 0.13 s of the truth was moved 0.25 s later, as a clock fault. With other clocks the error is larger: the test has 20 s.

**Found by** the simulation, and traced by a model.

**Cause.** A boot began an hour slow and stamped an event. Its wall clock was then corrected, and the host rebooted before it had reached the cell. In the next boot a caller gave a time that the corrected clock had shown. The journal ties that time to the lost boot's slow clock, by the step between the two, and so gives it the shift that it guesses for that clock. Here the guess is the next boot's error. The corrected clock had dated nothing in its own boot, and is not taken as evidence.

**Why it is open.** No fix was tried. Believing the corrected clock changes how `shiftChooser` dates every event of such a boot, and a later clock can be a fault as well as a correction. That needs long runs of the simulations, and it was found too near the release for those. The checker is unchanged, so other seeds can fail in this way.

**Test.** `TestP9ACallersRightTimeFromALostBootsCorrectedClockIsKept`, an expected failure.
