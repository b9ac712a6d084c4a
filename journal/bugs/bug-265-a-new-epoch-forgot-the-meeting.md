# A new epoch forgot that its journal had met the recovered cell

**How it showed.** A journal forked or rejoined before a recovery with no `--bills` was confirmed. If it saved an event between the start of its new epoch and the next welcome, it shipped nothing more until the confirmation, and said that this event may have been billed. `audit run recover-fork` hung once on a clone that it retired before confirming.

**Found by** the audit, in the promise check, by a model.

**Cause.** A journal notes its last seq when it first reaches a recovered cell, since no earlier life can have billed the later events. That note belonged to the epoch, so a new one made it again at its first welcome, too late.

**Fix.** The note is made before an epoch begins, and is carried into it under the new seqs. It is also made while the journal sends an earlier epoch again.

**Cost.** None.

**Test.** `TestP1ANewEpochKnowsWhichEventsAreTooNewToHaveBeenBilled`. The audit's hang needs that race, and two runs without the fix did not repeat it. The test's message is what would stop that clone. With the fix, the seed that had hung passed twice.
