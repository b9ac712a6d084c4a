# Bug 3011: `prefer-standby` read the primary

**Showed.** A follower took the first server, though a standby answered.

**Cause.** Each server was tried by itself, so the driver settled for it.

**Fix.** Every server is tried as a standby first.

**Test.** `TestAFollowerThatPrefersAStandbyTakesAPrimaryOnlyIfNoStandbyAnswers`.
