# Bug 406: the archive's gap came back while a recovered cell was behind

**Showed.** An archive had begun after the cut windows of a stall. Its cell was recovered, and confirmed with a host away. The archiver wrote the windows before the gap, and `verify` failed.

**Found by** a tester, a model, in the fix of bug 372, which caused it.

**Cause.** Such a cell gives no list of windows, so the check of [bug 371](bug-371-a-new-archive-begins-with-a-gap.md) was left out.

**Fix.** The archiver then starts no earlier than the archive's first window. One function now says where an archive begins.

**Cost.** While the cell is behind, a missing first window is not written again. A restart afterwards does that.

**Test.** `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` now ends with such a recovery, and fails there without the fix. The tester's script passes. Nothing else was tried.
