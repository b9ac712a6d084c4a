# A recovery that went back before damage forgot hosts

**How it showed.** Three hosts enrolled after an entry that was later damaged, landed 300 events, retired and were wiped. After a recovery from that disk their windows closed without them, and with no loss.

**Found by** a tester, a model, in the fix of bug 124.

**Cause.** The recovery ended the log before the damage, and relied on hosts to send the rest again. But it also cut off their enrolments, so the watermark did not wait for them, and a wiped host had nothing to send. The same held for damage after the applied state.

**First fix.** Before it cuts, the survivor saves the enrolments that its ledger and its readable entries have, in `given-up.*`. The new life's first entry enrols again those that it lacks. A wiped host's events then ended as a declared loss.

**Second fix.** The survivor also copies the batches of the readable entries to `salvage-*`, off the loop, and notes each epoch's last names, seq and state. Before it takes in any host, request or replica, the new life lands them again in their order, with the same names, seqs and times. Epochs that had retired retire again. Each step is judged by the ledger, so a restart repeats them safely, and a recovery that died after cutting keeps the copy.

An epoch stops at its first event that the damage took, and its host sends the rest. If it had retired or been lost, its later events land under a new epoch, as a damaged journal's do, and only the damaged entry's are waited for.

**Since changed.** That order was wrong, and clues were dropped: see bugs 306 and 307. Events after a hole are now kept until their turn, also those of an epoch that had not left.

**Rejected.** Keeping the later entries around a hole: their manifests and watermarks count events that no reader could get.

**Cost.** The recovery reads and writes the entries after the damage twice before hosts are heard. It uses at most half of the free space, and leaves the rest to the hosts.

**Damage after the applied state**, which is a few seconds of the log as a rule, may hide an enrolment or a naming of any epoch. An event that landed under a wrong name would land again if its disk returned. So the notice with which an epoch leaves now repeats its enrolment, its last seq and its last 16 runs, in about 100 bytes. An epoch that had not left sends its events again itself.

**What is left.** The copy stops at half of the free space. After unapplied damage, an epoch that left under release 0.2, or began over 16 runs since, is not landed again. Each of those epochs holds the watermark until it lands or is declared lost, unless the damage hid its enrolment.

**The case.** The tester's script passes, with all 400 events billed and no loss, in a copy that leaves out one line: it prints the size of a segment that may have been packed. `TestP1ASurvivorKeepsTheEventsOfAWipedHostThatFollowItsDamage` takes its steps with real processes, for one host.

**Tests.** That one, which fails with the salvage turned off, and `TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost`, `TestP1DamageOnASurvivorTakesOnlyItsOwnEvents`, `TestP1NoEventIsSalvagedUnderANameThatMayBeWrong`, `TestP1NoReplicaJoinsUntilTheEntriesAfterTheDamageAreSalvaged`, `TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame` and `TestP1ALifeThatWentBackWaitsForTheHostsThatEnrolledSince`. `TestP1AWipedHostsEventsOutliveDamageThatWasNeverApplied` needs the notice's record.

**Still open.** `TestP1AWipedHostWithManyRunsOutlivesDamageToItsEnrolment` shows the worst of what is left: 20 intact events are gone, and nothing waits for them. No test shows the other cases. No fix has been tried.
