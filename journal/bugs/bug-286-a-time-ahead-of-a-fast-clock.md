# Bug 286: a time that was ahead of a fast, unchecked clock was taken for true

**Showed.** In seed 7100279 of `TestP9`, a rebooted host's clock was 7.5 s fast, and a caller's time 7 s ahead of that. The event was billed at the caller's time, late by both errors. With a clock that is an hour fast, it is an hour late.

**Found by** fresh seeds of the simulation.

**Cause.** A time that no clock has shown is true unless it proves to be in the future. The shift judged that by the end of the spell, and by then the true time had passed the caller's.

**Fix.** If the append had to bring the time down to a clock that proves fast, it was in the future. The event goes to the true time of its append, as on a host that knows the time. A repeated shift leaves it there.

**Limit.** Under a slow clock a time that is ahead can be true, and is still judged by the end of the spell. The error is then no more than the caller's own.

**Test.** `TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend`, and the seed passes.
