# Bug 5620: a passed host's backlog began at full speed

**Area.** store

**Found by** a model's reading of the leader's pacing, and shown by a test. It was not shown apart on real processes.

**Showed.** At the cutoff, a returning host's first batches landed whatever the biller had said. So did every backlog under a new leader.

**Cause.** A session counted as passed only from the leader's next choice of a cutoff, up to 100 ms later. A cell lands about four million events in that time, and each cell does. A new leader held nothing back until a biller had found it.

**Fix.** Each message marks its session, and a new leader waits up to 3 s for a biller's first word.

**Cost.** With no biller running, a passed host's backlog waits those 3 s after an election.

**Test.** `TestBug5620APassedHostsBacklogWaitsFromItsFirstBatch`.
