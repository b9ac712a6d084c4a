# Queries of the archive found a version of a window that was never billed

**How it showed.** The archiver was ahead of the biller when the cell was destroyed. The window was sealed again without 100 events and billed so, and queries still counted them.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**Cause.** The first version always stayed in place.

**Fix.** A checkpoint says how far the recovery's bills reached. For a later window the first version is copied to `resealed/` and deleted, and the new one takes its place.

**Cost.** One optional field in a checkpoint, and a copy of each such file. Without `--bills` the cell cannot know which was billed, and the first stays.

**Test.** `TestQueriesOfTheArchiveFindTheVersionOfAWindowThatWasBilled`.
