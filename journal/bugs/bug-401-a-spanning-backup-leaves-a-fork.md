# Bug 401: the original of a backup that spanned a restart left their epoch forked

**How it shows.** A backup has `state` from before a restart, and events from after it. It ships first, and goes on under a new epoch. The original returns, leaves those events out, and takes an epoch too. Everything has landed once, but the first epoch holds the watermark as `forked` until it is declared lost.

**Found by** a tester, in the third fix of [276](bug-276-restore-in-place-lands-twice.md).

**Cause**, by reading. Only a journal that has all of an epoch's landed names may close it (`mayOwn`). The backup has landed its events under the names of the run before, which the original lacks. The backup is a copy, and may not close it either.

**Fix.** Each record now names its run, so the backup gives its events their true names: that is the fourth fix of 276. Records of release 0.2 name none. To the leader, their original looks like an image from before the first run saved its last events, which must not close the epoch. So the welcome gives the names under which those seqs have landed. If the journal's checksum there is the epoch's, it takes those names (`TakeNames`), and the usual rule then makes it the owner. It does so before it marks itself a copy, and before its ceiling can rise.

**Cost.** A field in the welcome. The checksum leaves local ids out. So an image's events of release 0.2 are taken for its original's if they are alike in content, time and seq, up to the epoch's last.

**Tests.** `TestP6TheOriginalOfABackupThatSpansARestartClosesTheirEpoch`, for records of both kinds, and `TestP1AnImageOfAnEarlierReleaseKeepsTheNamesOfItsOwnEvents`.
