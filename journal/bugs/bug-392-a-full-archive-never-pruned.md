# Bug 392: an archive whose volume was full never pruned

**Showed.** Once the volume was full, the archiver failed at every checkpoint and deleted nothing, even with a lower `--retain`.

**Found by** a model. The author of the fix then reproduced it.

**Cause.** Only a checkpoint that had been saved moved the start of the log.

**Fix and cost.** When a write fails for lack of space, the archiver deletes the log that has expired by the checkpoint which it could not save, except what the newest saved one needs. Until it has saved a few more, `archive verify` may report that older checkpoints lack their log. A volume that windows alone have filled still needs more room, and S3's quotas are not recognised.

**Test.** `TestAFullVolumeGivesUpItsExpiredLogAndCanStillBeRestored` fails without the fix.
