# An emptied replica in the middle of its copy was taken for a survivor

**How it showed.** A replica was emptied and taken in again, and the other disks were destroyed before it had the log. `cell recover` began a life with none of 795 entries, or with 74, and said nothing. Such a life does not wait for the hosts that it has never heard of, though an archive may know them. Only the runbook warned of it.

**Found by** a tester, as a lead while trying to break the fix of 47.

**Cause.** A recovery refused only a replica that belonged to no cell. The fix of bug 47 let one with no checkpoint of its own start from the empty state.

**Fix.** A recovery is refused if it could keep no entry, or if the log ends before the entry that took the replica in. The message names the archive. A survivor that was copying and has its own log recovers as before.

A plain refusal would have brought back the harm of bug 47: with no archive, no command would land what the hosts still keep. The replica cannot know whether an archive is left, so `--force` goes on.

**Cost.** One flag, and the field `force` in the request. A replica that had copied nearly all of the log needs it too. After a forced recovery from no entries `--bills` could not be used, and said so; the one host then landed its other events, and 2,610 of 2,610 were billed. That was one run with real processes.

**Tests.** `TestP1AnEmptiedReplicaIsNoSurvivorUntilItHasCopiedTheLog`. The empty disk of `TestP1ASurvivorThatWasCopyingRecoversFromWhatItHadBefore` must now be refused, and then recover by force, with the same checks. `TestP1OnlyForceRecoversFromAReplicaThatLacksTheLog` gives the command to real processes. The simulation's operator forces a recovery only when the refusal says to.
