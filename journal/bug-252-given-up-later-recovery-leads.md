# The survivor of a later recovery that was given up led beside the confirmed life

**How it showed.** A recovery began on one disk and was done again on another. The first was then confirmed. When the second survivor returned, it led its own life for good, and hosts retired there with events that were never billed. If the confirmed life's replicas restarted, they gave way to it.

**Found by** a tester, a model, in the fix of bug 199.

**Cause.** Two such lives were ordered only by when they began. A replica that had restarted also did not know that its life was confirmed until it had applied the log, which takes a leader.

**Fix.** A replica saves that its life is confirmed, and its hello says so unless it has yielded. A later recovery that is not confirmed yields to it for good, and the confirmed life ignores that recovery.

**Cost.** An optional field in the state, and one in the hello.

**What is left.** A survivor that cannot reach the confirmed life still leads, as in bug 126. So does one that was itself recovered twice since the lives parted, because nothing records whether the life between was confirmed. A replica that stops within a moment of the confirmation may not have saved it, and until it has a leader it counts its life as not confirmed.

**Tests.** `TestP1AConfirmedLifeWinsOverALaterRecoveryThatIsNot` fails without the fix. `TestP1ALifeThatHasYieldedDoesNotStopALaterOneThatRestarts` guards against the opposite mistake. `TestP1AConfirmedLifeWinsOverASurvivorThatWasRecoveredTwice` and `TestP1ALaterLifeStandsIfItStopsJustAfterItsConfirmation` show the last two cases that are left, and are expected to fail. The tester's script passes, also with restarts. Its variant that gives `--confirm` to the second survivor expects a refusal, and now reports a fault: the command exits 0. That is a harmless repeat: asked directly, the second survivor replies 503, so the command goes on to the cell's other replicas, and the confirmed life's leader replies 204. The second survivor stays out, and the confirmed life leads on.
