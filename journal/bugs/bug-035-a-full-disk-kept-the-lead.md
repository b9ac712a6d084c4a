# A full disk won an election and kept the lead

**How it showed.** After all replicas restarted, nothing was committed.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** A leader handed over only to a follower that had caught up, and none can with a leader that has yet to commit an entry.

**Fix and cost.** Such a leader hands over to any follower that could lead and can write. It costs a second election.

**Tests.** `TestAFullDiskThatWinsAnElectionHandsOver`, which fails without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
