# After a recovery, a first try landed after another copy had landed its retry

**Showed.** In seed 920672 of `TestP1WithADamagedSurvivor` at commit 86e71e8, one copy of a journal landed a retry as seq 62 of epoch 4. Another had the first try, and landed that too.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** A journal keeps how far it has read each of its host's epochs. This one had read epoch 4 up to seq 84 before the recovery. The survivor had it up to 34, and another copy then gave the later seqs to other events. The journal read on from 84, so it never saw the retry. It made the same mistake with its own epochs, which it counted as read as far as it had seen them land in any life.

**Fix.** The welcome gives each epoch's checksum, and how far its names are the journal's own. The file `recalled` keeps the checksums. In another life, what was read counts only for an epoch that has the same end and checksum, and what was seen to land counts only as far as the names agree.

**Cost.** After a recovery, a journal reads again each epoch of another journal that has changed since its last reading. A host with one journal reads nothing. The welcome and `recalled` have new fields.

**Test.** `TestP1ARecallReadsAgainTheSeqsThatARecoveredCellHasReused` has both cases. Each fails at 86e71e8.
