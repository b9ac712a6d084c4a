# Bug 282: `host retire --epoch` exited 0 before the journal had landed

**Showed.** An old disk had 600,001 events, one of which had since been retried on a new disk. Its journal carried the rest to a new epoch. The named epoch retired at that enrolment, and the command exited 0 with none of them landed. The fence was lost as well.

**Found by** a tester, a model.

**Cause.** A fence and the command's wait both belonged to an epoch, though they are meant for a journal.

**Fix.** An epoch that a journal begins from its own fenced one is fenced in the same entry, with the same condition. The list of hosts says which epoch each branched from, and which were left with no seal. The command waits for such a branch if it is fenced, and fails if any has not retired.

**Cost.** Two fields in `GET /v1/hosts`. If a clone has also branched from an epoch that was left with no seal, the command names that branch too, as the list does not tell them apart.

**Tests.** `TestP6ARetirementFollowsAJournalToItsNewEpoch` and `TestP6AnEpochWhoseJournalHasGoneOnIsNotDone` fail without the fix. The tester's script passes, with and without a running sandbox. The first form named the old epoch, with no events, if the branch retired before the command looked.
