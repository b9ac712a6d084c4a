# A recovery that was given up stranded its hosts

**How it showed.** Two replicas came back during a recovery, and served. `--confirm` said to empty the recovered one. A journal that had taken an epoch there was then refused for ever, and none of its 936 events was billed.

**Found by** a tester, a model, in the fix of bug 45.

**Cause.** That fix let an earlier life outlast a recovery, and a cell that was never recovered takes no epoch that it does not know.

**Fix.** A replica that has had no leader since its start begins no election while it hears a recovery. So the recovery goes on, and is confirmed. If the earlier life does serve, the refusal advises giving up only a recovery that no host has reached. If one is given up all the same, the first life takes an epoch whose number only a recovery gives, from its present floor.

**Cost.** A recovery that is left running by mistake stalls a cell whose other replicas all restart, until it is stopped. `status` names it. A host that retired in a recovery and was wiped has its last events only there, so giving that up loses them.

**Tests.** `TestP1ReplicasThatReturnDuringARecoveryWaitForIt` and `TestP1AHostThatEnrolledInARecoveryLandsAfterThatIsGivenUp`.
