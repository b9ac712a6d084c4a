# Bug 395: a restarted archiver wrote the windows before the gap

**Showed.** An archive began after the cut windows of a stall. A restart wrote the whole ones before them, and `verify` failed for good.

**Found by** a tester, a model, in the fix of [bug 371](bug-371-a-new-archive-begins-with-a-gap.md).

**Cause.** That fix applied only to an archive with no window at all.

**Fix.** It applies to one with no window before the last that is cut.

**Cost.** None was seen.

**Test.** `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` now restarts the archiver, and fails there without the fix. The tester's script passes. Nothing else was tried.
