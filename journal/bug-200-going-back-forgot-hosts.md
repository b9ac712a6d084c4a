# A recovery that went back before damage forgot hosts

**How it showed.** Three hosts enrolled after an entry that was later damaged, landed 300 events, retired and were wiped. After a recovery from that disk their windows closed without them, and with no loss.

**Found by** a tester, a model, in the fix of bug 124.

**Cause.** The recovery ended the log before the damage, and relied on hosts to send the rest again. But it also cut off their enrolments, so the watermark did not wait for them. The same held for damage after the applied state.

**Fix.** Before it cuts, the survivor saves the enrolments that its ledger and its readable entries have, in `given-up.*`. The new life's first entry enrols again those that it lacks. Each holds the watermark, and is named by `status`, until it has landed again or is declared lost.

**Cost.** One more file on such a survivor, which needs room for it. A host that retired after the damaged entry must be declared lost if its disk is gone, even if all its events were billed.

**What is left.** The events after the damage are still given up, though they can be read. Landing them from the old log would mean replaying namings, grants and losses around a hole, which was not tried. So a wiped host's events end as a declared loss, unless the archive has them. An enrolment in the damaged entry itself is known only if that had been applied.

**The case.** It now waits, as the three hosts hold the watermark. A copy declares them lost after the confirmation, and leaves out a step that reads a segment which may have been packed.

**Tests.** `TestP1ALifeThatWentBackWaitsForTheHostsThatEnrolledSince`, and new checks in `TestP1ASurvivorGoesBackToBeforeDamageThatIsAwaited` and `TestP1ARecoveryEndsTheLogBeforeDamageThatNoCheckpointCovers`. `TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost`, marked as a known bug, shows what is left.
