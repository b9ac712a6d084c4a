# Bug 386: `archive verify` failed a sound archive if listing its log was slow

**Showed.** With a listing that took four checkpoints' time, `verify` named those as missing, and a restore took the hour's first checkpoint.

**Found by** a tester, a model.

**Cause.** The checkpoints were listed before the log and read after it, by when a running archiver had pruned them.

**Fix.** The four latest are read before the log is listed. Listing again was considered and not built, as it would lose the same race.

**Cost.** Up to three more reads.

**Test.** `TestACheckpointThatIsPrunedWhileTheLogIsListedIsNotMissed` fails without the fix. The tester's script passes.
