# Bug 371: an archive that was begun after a stall had a gap

**Showed.** Retention had dropped events that landed in a stall, but not the entry that ended it. A new archiver wrote the stall's first windows and passed over the next, so `verify` failed for good.

**Found by** a tester, a model.

**Cause.** It took the windows that are no longer whole to come first. A window's first event does not rise with the windows.

**Fix.** An archive with no window begins after the last one whose events start before the retained log.

**Cost.** Whole windows before that one are not archived. Each start lists the cell's retained manifests.

**Test.** `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` fails without the fix. The tester's script passes. Nothing else was tried.
