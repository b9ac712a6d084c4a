# Bug 401: the original of a backup that spanned a restart leaves their epoch forked (open)

**How it shows.** A backup has `state` from before a restart, and events from after it. It ships first, and goes on under a new epoch. The original returns, leaves those events out, and takes an epoch too. Everything has landed once, but the first epoch holds the watermark as `forked` until it is declared lost.

**Found by** a tester, in the third fix of [276](bug-276-restore-in-place-lands-twice.md).

**Cause**, by reading. Only a journal that has all of an epoch's landed names may close it (`mayOwn`). The backup has landed its events under the names of the run before, which the original lacks. The backup is a copy, and may not close it either.

**Why it is open.** No fix was built. To the leader, this original looks like an image from before the first run saved its last events. If such an image closed the epoch, a window could close while the real original has more. The journal would have to tell the leader that it has compared those events and has them all, which needs a field in the hello and a new rule of ownership.

**Test.** `TestP6TheOriginalOfABackupThatSpansARestartClosesTheirEpoch` shows it.
