# Bug 5460: three rebooted replicas outvoted one that had kept the time

**Area.** store

**Found by** a model that held the fix of [bug 3021](bug-3021-power-returns-without-a-replica.md) to the limit that 0.6.0 states. Windows may close early only if no machine in reach has kept the right time, and every host in the minimum is equally wrong. No release has this bug.

**Showed.** In simulated time, four of five replicas rebooted, and every wall clock was then an hour ahead. The fifth had stayed up, kept the right time, and reached only one of the others. After 30 s all four took the wrong time. 0.6.0 would have waited.

**Cause.** A replica told its peers only of a wall clock that differed, and not of a kept time that did. A replica of 0.6.0 tells them of neither, which was a second way to the same result.

**Fix.** A kept time that differs is a dispute too. And the replicas go on without a missing clock only from level 4, where each of them reports disputes.

**Cost.** Until `cell upgrade`, a cell waits for every replica's clock, as 0.6.0 does.

**Cases that were checked by reading, and stay within the limit.** The missing replica returns before the time is proven: it differs, and the time is unknown again. A host differs or is absent: nothing is proven, and the watermark follows that host's bound. The only replica that heard the right clock dies too: then no machine in reach knows better.

**Tests.** `TestBug5460ATimeThatOneReplicaHasKeptIsNotOutvoted` and `TestBug5460NoClockIsForgoneWhileAnEarlierReleaseMayRun`.
