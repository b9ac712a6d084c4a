# Bug 364: a restore did not fit a disk that the cell had fitted

**Showed.** `cell recover --from` ran out of space when the archiver's `--retain` was longer than the cell's. With a larger disk and the old `--max-bytes`, the log was one segment that retention could not drop.

**Found by** a tester, a model.

**Cause.** The restore wrote all of the archive's log, unpacked and in segments of the default size, whatever the disk had.

**Fix and cost.** It keeps a third of the disk free, up to 2 GiB. For that it first packs what it has written, and then drops the oldest entries, if the cell had dropped them too. Those that the cell still had go only if a sixteenth cannot stay free, and those that a window or a reader needs never do. It warns if it has dropped any. It cannot know the replica's `--max-bytes`, so each segment is about a sixteenth of the log that follows it, at most, and retention trims the rest. That is estimated from the size of the entries at hand. A restore that has to pack is slower, and all of the log is still fetched.

**Tests.** `TestAnArchiveLongerThanTheCellsRetentionIsRestored` fails without the fix, on a small disk and under a low `--max-bytes`. The tester's script passes. No test makes a restore depend on the packing.
