# A recovery on a stray replica stopped a live cell

**How it showed.** A replica that was restored for a drill accepted a recovery. All three live replicas stopped, and `status` said to empty them.

**Found by** the review of release 0.2.0, by a model.

**Cause.** A replica that had heard no peers took them for dead, and any later life superseded an earlier one at its first hello.

**Fix.** The replica listens for a while after its start, and asks the cell's addresses itself, since they may be unable to dial it. A hello says whether its life is confirmed. An earlier life yields to one that is not only if it had stalled with the survivor in reach, which keeps the recovery of three replicas that are up and do not serve. `--confirm` is refused while the earlier life serves, or if it was heard to have a leader after the recovery's watermark.

**Cost.** Two optional fields in a hello, and a wait of seconds. A recovery that is confirmed while it is cut off from a live cell still supersedes that cell when they meet: it looks just like a true one.

**Tests.** `TestADrillCannotRecoverACellThatServes`, `TestRecoveryWaitsToHearWhichReplicasAreUp`, `TestALifeThatServesYieldsOnlyToAConfirmedRecovery` and `TestACellThatStallsWithAllItsReplicasUpCanBeRecovered`.
