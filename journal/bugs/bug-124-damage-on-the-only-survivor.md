# Bug 124: damage on the only survivor blocked reads (partly fixed)

**How it showed.** No peer could repair the entry, so reads and the copy to the other replicas stopped there.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** The checkpoint said that the entry's events had landed, so no host sent them. A replica had no older checkpoint, and the ledger cannot be run backwards.

**Fix and cost.** There are three cases.

- After the applied state, a recovery ends the log before the damage, and hosts send the rest again. A replica with no leader now reads that part first: the recovery used to know of the damage only if the scrub had happened on it.
- Before it, and awaited by a registered reader or an open window, a recovery goes back to an *anchor*, a checkpoint from before all that is awaited, and does the same. If the damage is found after the recovery, the command can be given again. The watermark is raised to what the survivor had shown.
- If every registered reader has passed it, the log expires up to there, for readers and for copies. Going back could give up weeks that no host keeps, to save what nobody awaits. Nothing is deleted from the survivor.

Each replica keeps two more checkpoints, and writes one about as often as its slowest reader passes the last. Anchors hold no retention back, as a small store could then never free itself. At first there could therefore be none if that reader was further behind than `--retain`, or space was short. Now, before retention drops the entries that follow the only anchor which is old enough, it applies them to that anchor, off the loop. Those entries are then read and applied twice. That happens only if a reader is over about half of `--retain` behind, or none is registered, and its speed was not measured.

A replica that has none, as after copying the log, asks its peers for theirs, with two new messages.

**Second fix.** A cell that had just been upgraded had no anchor until its slowest reader passed its first checkpoint, as release 0.2 kept no earlier state. A replica that lacks one now works it out, from its present state and the entries since the first that is awaited. Seqs, checksums and windows can be subtracted. What an entry replaced is not recorded, so a bound is taken to be the watermark before its next rise, which is never too high and gives the same watermarks. Grants are left out, as a new life forgets them. The replica then applies the entries to the result, and keeps it only if that gives the present state.

Such an anchor is exact only once those entries have been applied. So a recovery that starts from another anchor among them deletes it: the new life's entries would not fit it. That was missing at first, and was found by a reread; `TestP1ARecoveryFromAnotherAnchorDropsOneThatWasWorkedOutFromLaterEntries` fails without it.

The work reads the awaited entries twice, at up to 4 MiB each 50 ms, off the loop. Its speed on a long log was not measured. It holds no retention back, and begins again a minute after retention overtakes it. It is not done while space is short, or across a recovery's entries.

**What is left.** Damage that is there before the anchor has been worked out, and that no peer repairs. That can also be in a replica that has only just copied the log. The earlier state cannot be derived around it: an epoch whose only retained landing is in the damaged entry looks like one that has been idle. The archive is then the way out, as before.

Two ways to declare only that entry lost were looked at once the salvage of bug 200 existed. Neither was built. Keeping the present state and skipping the entry leaves later manifests that count its events, so the biller would refuse those windows: they, the open windows and the checkpoint would have to be rewritten in place. The salvage avoids that, but starts from a state before the damage. One made up from the retained log would have to guess the seq, sum and bound of each epoch that has no retained landing before the damage, and a wrong guess would close a window without its events. Counts and digests would show that some epoch was guessed wrongly, but not which, so no loss could name it. This does not show that no fix exists.

**Tests.** `TestP1ASurvivorGoesBackToBeforeDamageThatIsAwaited`, `TestASurvivorsDamageThatNobodyAwaitsStopsNoReaderOrCopy` and `TestP4ALoneReplicaThatDiesAsItGoesBackNeverLeadsItsEarlierLife` replace the test that showed the bug. `TestP1HostsLandAgainWhatTheOnlySurvivorCannotRead` has real processes and the biller. Also `TestP1ARecoveryEndsTheLogBeforeDamageThatNoCheckpointCovers`. `TestALogThatIsCutInsideAShelfGoesOnFromThere` cuts packed and shelved segments, at the level of the log; it found no fault. `TestP1ASurvivorGoesBackThoughRetentionFollowsItsReader` fails if the anchor is not advanced, and `TestP1ASurvivorThatCopiedTheLogGoesBackToItsPeersAnchor` if it is not asked for.

`TestP1ASurvivorWithNoAnchorGetsPastDamageThatIsAwaited` failed until the second fix. `TestP1AStateThatIsWorkedOutBackwardsHasWhatHadLanded` compares the derived states of simulated logs with the true ones, and `TestP1AnAnchorThatWasWorkedOutIsAdvancedPastAChangeOfMembers` goes on from one. A cell of release 0.2's binary was also upgraded with its biller stopped, and recovered from a replica that was then damaged in an entry of that release: all 4,245 events were billed once. `TestP1ASurvivorThatNeverHadAnAnchorGetsPastDamageThatIsAwaited` shows what is left.

**Now a limit.** What is left loses nothing and bills nothing wrongly: readers stall at the entry. The survivor's status now also names the way out, the archive. `TestP1ASurvivorThatNeverHadAnAnchorNamesTheDamageThatIsAwaited` checks that, in place of the expected failure.
