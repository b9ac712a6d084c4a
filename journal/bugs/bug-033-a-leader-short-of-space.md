# A leader that was short of space kept the lead

**How it showed.** It had 100 MiB free, and both followers 8 GiB. Nothing landed.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** Intake stopped at its reserve, and a hand-over began only at a smaller constant.

**Fix and cost.** Consensus asks intake for its reserve, and replicas report theirs. A leader hands over as it nears its own, if a majority under another would have more room. Replicas that are all short keep their leader.

**Tests.** `TestALeaderNearItsReserveHandsOverToARoomierReplica`, which fails without the fix, and `TestReplicasThatAreAllShortOfSpaceKeepTheirLeader`.

This entry was written afterwards, from the code. What else was tried is not known.
