# The archive kept an abandoned life

**How it showed.** A recovery was done again from a copy of the same disk, with an earlier time. The archiver deleted each new checkpoint as it wrote it, looked healthy, and a restore gave the first recovery.

**Found by** the review of release 0.2.0, by a model.

**Cause.** Checkpoints were ordered by their names: the published watermark, the number of lives, and then a random id. That orders a life after those it came from, and says nothing of two lives that came from one disk.

**Fix and cost.** The archiver takes the life that the cell gives it as the present one, and records in `contents.json` every other life that is not its ancestor. Their checkpoints count as the oldest, for pruning and for a restore. The list names the abandoned lives and not the present one, so a life that only an older archiver wrote is not taken for abandoned. It costs one small read for each checkpoint, and a write when it changes.

**Tests.** `TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain`.
