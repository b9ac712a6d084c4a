# The example program gave up an intact disk

**How it showed.** With `--declare-lost`, both epochs of a host were declared lost when only the second's disk was destroyed.

**Found by** the review of release 0.2.0, by a model.

**Cause.** `examples/rescue.sh` dropped its third argument, and asked the inventory about the host.

**Fix and cost.** It asks about the host and the epoch, mounts each epoch's disk apart, and leaves a disk that is elsewhere to an operator. A program that was copied from it needs the same change.

**Tests.** `TestP6TheExampleProgramGivesUpOnlyTheEpochWhoseDiskIsDestroyed`.
