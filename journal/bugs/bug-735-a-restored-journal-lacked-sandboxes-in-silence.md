# Bug 735: a restored journal lacked sandboxes in silence

**Showed.** A tracker with no history started on a journal that was restored from a copy. The sandboxes that began after the copy were not renewed, and nothing was logged. A daemon in Python was never told of any gap, since only the agent logged one.

**Cause.** The tracker warned only of a list that was full, and only at its start.

**Fix.** The journal knows when it may lack a tracker's sandboxes; see [the decision](../363-taking-over-a-crowded-host.md). Each reply to a tracker then has `may_lack_sandboxes`. Both trackers expose that, and log an error if they rely on the journal. Those sandboxes still need a history.

**Tests.** `TestBug735AnImageKnowsThatItLacksASandboxWhichItsOriginalBegan`, `TestBug735ATrackerThatReliesOnAJournalSaysThatItMayLackSandboxes` and `test_bug_735_a_journal_that_may_lack_sandboxes_is_logged`.

**Since 0.6.** A start names its running sandboxes, and fails on one that is not known, so `may_lack_sandboxes` is gone. The test is now `TestBug735AnImageRefusesTheNameOfASandboxWhichItsOriginalBegan`.
