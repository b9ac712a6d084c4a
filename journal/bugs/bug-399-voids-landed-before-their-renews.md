# Bug 399: after a cut-off host's clock was corrected, voids landed just before their renews

**Showed.** A cut-off host's wall clock was 900 s fast for 5 s. Its tracker then heard of a stop from before. Its voids landed 1 to 3 µs before the renews that they were to take back, and 1.5 s were billed as 6.5.

**Found by** a tester's fuzzer.

**Cause.** While the clock was wrong, its times were placed by the journal's anchor. Once it was right again, they were placed by a fresh reading of it.

**Fix.** They go by the offset that the journal kept for that stretch, if the present one agrees with it.

**Test.** `TestP9ATimeByAClockThatSteppedWhileCutOffIsAlwaysPlacedAlike`.
