# Bug 3240: a test counted a heard note as a renew

**Found by** CI under load.

**Showed.** `TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock` failed 16 runs in 1,500 under the race detector.

**Cause.** The test counted the journal's events as soon as `Record` returned. The stop's heard note follows that answer, and charges nothing.

**Fix.** The test waits until the tracker is idle, as its neighbour does.
