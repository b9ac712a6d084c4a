# The survivor of a later recovery that was given up led beside the confirmed life

**How it showed.** A recovery began on one disk and was done again on another. The first was then confirmed. When the second survivor returned, it led its own life for good, and hosts retired there with events that were never billed. If the confirmed life's replicas restarted, they gave way to it.

**Found by** a tester, a model, in the fix of bug 199.

**Cause.** Two such lives were ordered only by when they began. A replica that had restarted also did not know that its life was confirmed until it had applied the log, which takes a leader.

**Fix.** A replica saves that its life is confirmed, and its hello says so unless it has yielded. A later recovery that is not confirmed yields to it for good, and the confirmed life ignores that recovery.

That left two cases, and each lacked a fact. A survivor that had been recovered twice did not know whether the life between was confirmed, so each recovery now records that of the life which it ends. A replica that stopped just after a confirmation had not saved it, so one that is about to yield first looks for the confirmation in the entries that it has yet to apply. A majority has it. A replica that missed it may still yield, and comes back when a peer of its own life says that this stands.

**Cost.** Optional fields in the state, the hello and a life's record.

**What is left.** A survivor that cannot reach the confirmed life still leads, as in bug 126. A survivor that missed its life's confirmation looks just like one of a life that was never confirmed, so a recovery from it yields to an earlier confirmed life until it is confirmed itself.

**Tests.** `TestP1AConfirmedLifeWinsOverALaterRecoveryThatIsNot`, `TestP1AConfirmedLifeWinsOverASurvivorThatWasRecoveredTwice`, `TestP1ALaterLifeStandsIfItStopsJustAfterItsConfirmation` and `TestP1AReplicaThatMissedItsLifesConfirmationComesBackToIt` fail without their fixes. In the third the confirmation is now an entry, as in a cell; it used to be only a flag of the stand-in App. `TestP1ALifeThatHasYieldedDoesNotStopALaterOneThatRestarts` guards against the opposite mistake. The tester's script passes. On the first fix it was also run with restarts. Its variant that gives `--confirm` to the second survivor expects a refusal, and now reports a fault: the command exits 0. That is a harmless repeat: asked directly, the second survivor replies 503, so the command goes on to the cell's other replicas, and the confirmed life's leader replies 204. The second survivor stays out, and the confirmed life leads on.
