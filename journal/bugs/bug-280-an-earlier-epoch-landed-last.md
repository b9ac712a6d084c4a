# After a recovery, an epoch that was declared lost again landed after its journal's later events

**How it showed.** A host landed a claim, was declared lost in error with its reap unsent, and returned as epoch 2. After a recovery that had neither event, and a second declaration, the reap landed before the claim.

**Found by** a tester, a model.

**Cause.** A new epoch must carry the lost one's events. But the journal first shipped all that its present epoch had begun with, since those can be older than an earlier epoch's. Here they were newer.

**Fix.** It follows each carried event back through the plans of its epochs to where it was first saved, and ships first only those that are older.

**Cost.** The newer ones land under the new epoch, and so with other seqs than in the earlier life.

**Tests.** `TestP2AnEarlierEpochIsCarriedInFrontOfNewerEvents`. `TestP2AnEarlierEpochIsNotCarriedInFrontOfOlderEvents` guards against the opposite mistake.
