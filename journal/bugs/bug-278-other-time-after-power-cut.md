# Bug 278: after a power cut, an id with another time was a duplicate

**Showed.** A meter was saved with its own time, and the host lost power. The same id with a later time then got `duplicate`, where it had got `id_conflict` before the cut.

**Found by** a tester, through the promise check.

**Cause.** The log of ids is not synced, and a start rebuilds its end from the records, which did not say whether a time was the caller's own. The fix of [266](bug-266-reused-id-is-dropped.md) mended that only for a record with no stamped id.

**Fix.** A commit puts the two kinds in separate records. If that would take over 64, or compaction joins them, the ids are synced first.

**Cost.** Up to 64 more headers for a commit that mixes the two kinds, or a sync of the ids, during which appends wait.

**What remains.** A joined record whose file of ids is then damaged, and a record of release 0.2, let a retry give any time.

**Test.** `TestP1AnotherTimeIsAConflictAfterAPowerCutWhateverSharedItsCommit`. `TestP1AnIDGivesItsFirstResultAcrossRestarts` now wants the conflict after any power cut.
