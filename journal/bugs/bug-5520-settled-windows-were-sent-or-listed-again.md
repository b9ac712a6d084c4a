# Bug 5520: settled windows were sent or listed again

**Area.** delivery

**Found by** a model that tested the fix of bug 5043 on real processes. No release has this bug.

**Showed.** Windows that `from` had skipped were billed by hand and settled. A later `--start-over` sent them too: 10,011 tokens for 5,011. Moving `from` earlier again listed them under a new id, which was reported as bug 5521.

**Cause.** Settling only hid the finding with that id.

**Fix.** The state marks the windows as settled. Their rows then count as settled, and no finding names them.

**Test.** `TestBug5520SettledWindowsAreNeitherSentNorListedAgain`
