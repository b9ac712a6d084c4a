# Bug 731: a renew undid a change of its own time

**Showed.** `TestATrackerTakesOverTheListedSandboxes` failed in 9 runs of 300. A resize was billed at the old size until the next renew. No release has this bug.

**Cause.** A change goes ahead of queued renews. The test's clock gave the renew, the resize and its `heard` one time, so the renew was placed last, where the resize no longer held. A real clock seldom gives three readings alike.

**Fix.** A queued renew is not saved if a saved change of its sandbox has overtaken it and has its time.

**Test.** `TestARenewIsNotSavedBehindAChangeOfItsOwnTime` failed before the fix.
