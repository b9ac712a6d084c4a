# Bug 200: a recovery that went back before damage forgot hosts (partly fixed)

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

**Third fix.** With over 16 runs, or with no such notice, an epoch whose enrolment the damage hid was dropped, and nothing waited for it. The notice now repeats all runs, up to 16,384 in one entry and then 16 for each epoch. And the note lists every epoch of which a readable entry speaks. For one that is still unknown, the new life enrols a debt that stands in, under a new number. It retires when a journal has the epoch enrolled again, and otherwise holds the watermark until it is declared lost. The epoch's own number stays free, as its journal's id is unknown. The stand-in needs no room for events. It does not know the host's `--max-skew`, so its loss ends at the default lead.

**Fourth fix.** Unapplied damage rarely hides a naming, yet it made every epoch's names unknown. Each entry now says how many before it had no namings, up to 127, in three bytes. If that covers the damage, an epoch is known again from its next landing. `TestP1EventsOutliveUnappliedDamageThatHidNoNaming` fails without it.

**Fifth fix.** Damage that did hide a naming still made every epoch's names unknown, as nothing said whose it was. Now an entry with events of a lately enrolled or named epoch has a *recap*: its enrolment, seq and last four runs. Those go on until one has come over 127 entries after the naming. So after a hole of up to 127 entries, an epoch's next events either have their names beside them, or show by having no recap that the hole did not name it. A recap takes 100 to 170 bytes, by its fields, in at most 128 entries for each start of a journal, and every entry with events has three more bytes. The effect on speed was not measured. `TestP1EventsOutliveUnappliedDamageThatHidANaming` fails without it, and `TestP1AMissingRecapProvesNothingWhereTheRuleDoesNotReach` has its limits. Four earlier tests are of logs that do not repeat a naming, so they now take the recaps out, and check the same.

**What is left.** The copy stops at half of the free space. No change to that was tried: the events need room twice, unpacked, until the last has landed. After unapplied damage that may hide a naming, an epoch is not landed again if neither a recap nor a departure settles its names. That takes entries of release 0.2, a hole of over 127 entries, an election before the epoch's next events, or more hidden runs than were repeated. Each holds the watermark until it lands or is declared lost. An epoch of which only damaged entries speak leaves no trace.

**The case.** The tester's script passes, with all 400 events billed and no loss, in a copy that leaves out one line: it prints the size of a segment that may have been packed. `TestP1ASurvivorKeepsTheEventsOfAWipedHostThatFollowItsDamage` takes its steps with real processes, for one host.

**Tests.** That one, which fails with the salvage turned off, and `TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost`, `TestP1DamageOnASurvivorTakesOnlyItsOwnEvents`, `TestP1NoEventIsSalvagedUnderANameThatMayBeWrong`, `TestP1NoReplicaJoinsUntilTheEntriesAfterTheDamageAreSalvaged`, `TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame` and `TestP1ALifeThatWentBackWaitsForTheHostsThatEnrolledSince`. `TestP1AWipedHostsEventsOutliveDamageThatWasNeverApplied` needs the notice's record.

`TestP1AWipedHostWithManyRunsOutlivesDamageToItsEnrolment` and `TestP1AnEpochWhoseEnrolmentIsHiddenIsWaitedFor` fail without the third fix, except for the latter's cases with no room, which stalled before too. No test reaches the limit of 16,384 runs.

**Still open.** `TestP1AWipedHostOfAnEarlierReleaseOutlivesDamageToItsEnrolment` shows an intact event that is waited for and does not land. Landing it under a made-up name, once its loss is declared, was designed and not built. If its disk then returned after the log had expired, nothing would match the two names, and it would land twice.

**Sixth fix.** A recovery now measures the copy before it cuts anything. If that needs over half of the free space it refuses, and names the room that it needs. The events stay in the log until there is room, or the operator gives `--force`. That costs one more read of the entries after the damage. `TestP1ASurvivorWithNoRoomKeepsItsEventsUntilItHasSome` fails without it. A disk that fills between the measuring and the copy still cuts the copy short.

The events whose names the damage hid stay a known issue. Room does not help them, and an operator's word cannot supply their names: under made-up ones they would be billed twice if the disk came back. A declared loss is the marked result, and a double bill would be silent.

**Seventh fix.** Two of the four ways to lose an epoch's names needed only one damaged entry or sector, and those are closed. The rule for recaps held only within a term, so damage just before an election hid the names of every epoch. It is now in the ledger, which every replica follows, and at level 4 a survivor relies on it across terms. And a recap lists all the runs that a hole may hide, up to 64, where it listed four. After a restart of its leader, each epoch's events have recaps for 127 entries. `TestBug200EventsOutliveUnappliedDamageBeforeAnElectionOrWithManyRuns` fails without it.

**What no fix reaches.** The damage must come after the survivor's last checkpoint, and be over 127 entries long or in a log whose release wrote too few recaps. Take two such logs that differ only in the run that a damaged entry gave a host. Every readable byte is the same, and the host's intact events have other names. The host's disk may yet turn up, and the cell would then take events that had landed under a guessed name for new ones. So the events wait for that disk or the archive, and are otherwise a declared loss. A longer reach only moves that line: reaching all unapplied entries would take a recap beside every batch.
