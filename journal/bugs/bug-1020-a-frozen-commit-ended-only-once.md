# Bug 1020: a standby waited behind a frozen commit

**Shows.** The black-box check's scenario `standby` once saw a close of 7.1 s, with the leading biller frozen for 9 s inside a commit. That run's records are gone, so the cause comes from reading the code, and from a test that stalls in the same way.

**Cause.** A standby tried only once to end the frozen commit, and only if that was a second old. A leader on a busy machine can miss two renewals of its entry and then begin a commit. The commit was then too young, and the standby waited for its lock until the leader woke, or for 30 s. Nothing at all ended the commit of a biller that froze while it was taking over.

**Fix.** While any entry in the roster is stale, every biller looks four times a second for a commit that blocks another and has waited a second for its client, and ends it.

**Test.** `TestBug1020AStandbyEndsAFrozenCommitThatBeganJustBeforeTheTakeover`.
