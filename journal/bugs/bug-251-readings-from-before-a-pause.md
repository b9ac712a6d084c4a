# Bug 251: readings from before a pause proved a time

**Showed.** Every machine was paused for 7 s. An event that was saved just afterwards landed 7 s early, unmarked.

**Found by** a full run of the tests: `TestWhenEveryMachineWasPausedAnOperatorSaysSo` failed. With eight at once on a busy machine, it failed 8 of 32 runs, and 4 of 32 on release 0.2.0.

**Cause.** Until the leader had heard its peers again, their readings from before the pause backed the time that it had carried, so only its own wall clock seemed to have stepped. It told a host that the time was proven, and the host took its own carried time for right.

**Fix.** For 3 s after a replica's wall clock leaps ahead and away from the cell clock, it tells hosts that the time is contested. The same test then passed 40 of 40.

**Cost.** If only the leader's clock has stepped, a host whose own wall clock is wrong too stalls for those 3 s.

**What remains.** The 3 s are a time, and no proof that each peer has been heard since.

**Test.** `TestP9ReadingsFromBeforeAPauseProveNoTime`.
