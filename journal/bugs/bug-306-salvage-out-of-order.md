# A recovery's salvage landed a journal out of order

**How it showed.** A host landed a claim, a renew and a reap, retired and rejoined. The survivor of a recovery had a bad bit in the claim's entry. The claim then landed last, and two closed windows got other digests, though the host was up throughout.

**Found by** a tester, a model, in the fix of bug 200.

**Cause.** The salvage had one chance, before any host was heard, so it had to guess. It took every epoch that had left for wiped, and landed its later events past the hole. For an epoch that had not left it guessed the opposite, and deleted them.

**Fix.** It no longer guesses. A host stops at its first missing event, and the survivor keeps the rest, of that epoch and the host's later ones. If the journal fills the hole, what it does not send itself lands under the old epochs and seqs. If the epoch is declared lost, the same entry enrols a new epoch that owes the kept events, and they land there. Other replicas join after the first pass, as before, and hand the lead to the survivor while it keeps anything.

**A mistake on the way.** While events were kept, another journal of the host could land a retry of one, and the kept event then landed too. The simulation showed that in its first thousand seeds with a damaged survivor. The leader now records the keys of what such a host lands that the earlier life had not, and the kept events stop before the first that is like one. If those have a new epoch, that stalls until it is declared lost too. A leader that lacks the record lands none. `TestP1NoKeptEventLandsAfterItsRetry` shows it.

**Rejected.** Enrolling the new epoch at once, which would tell every leader of the kept events: each host in the damaged entry would get a second epoch and count as forked. Copying the kept events to the other replicas needs a new kind of entry and a hold on retention, and was not tried.

**Cost.** The copy takes its space for longer, and is read once more for each round of declarations. A survivor that restarts meanwhile causes one more change of leader. Replicas' hellos and the survivor's note have new fields.

**Second fix.** The kept events were known only to the survivor. If it was away from the declaration until the watermark moved on, the loss covered them too. Each pass now lists them in the ledger, by name, so any leader enrols the new epoch with the loss. That holds the watermark until the survivor is back, and its remedy says so. The cost is a new control and a field of the ledger's checkpoint, and a second declaration if the survivor is gone for good. The record of the host's other events has since [given way to a search of the log](bug-342-kept-events-given-up-with-no-retry.md).

**Tests.** `TestP2NoSalvagedEventOvertakesOneThatItsJournalSends` and `TestP1EventsAfterAHoleOutliveTheLossOfTheirEpoch` fail without the fix. `TestP1ASurvivorKeepsItsPartsAndTheLeadUntilTheyAreNotNeeded` covers the replicas' side. `TestP1DamageOnASurvivorTakesOnlyItsOwnEvents` asked for the wrong order: it now wants the same names after the declaration, and only the first before it. The tester's script passes, also with `adopt`.
`TestP1WithADamagedSurvivor` is the simulation with a recovery from a damaged log, and `TestSeedsSalvageAndKeepEvents` checks that it reaches both passes.

`TestP1EventsAfterAHoleOutliveALongAbsenceOfTheSurvivor` failed until the second fix. `TestP6KeptEventsHoldTheWatermarkUntilTheyAreDeclaredLostToo` has a survivor that never returns.
