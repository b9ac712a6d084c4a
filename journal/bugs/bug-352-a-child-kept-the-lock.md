# Bug 352: a closed journal stayed locked

**Showed.** `TestAReturnLargerThanTheStoreDrains` closed a journal, opened it again at once, and was told that another process had it.

**Found by** a run of CI.

**Cause.** The lock was ended only by closing its files. A child shares them from its fork to its exec, and other tests were starting processes. That is inferred: the holder was not seen. A daemon that embeds the journal and starts sandboxes can meet the same.

**Fix.** Closing unlocks first, which holds for every sharer.

**Cost.** None.

**Test.** `TestAChildDoesNotKeepALockThatItsParentHasClosed` fails without the fix. Nothing else was tried.
