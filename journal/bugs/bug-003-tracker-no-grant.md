# A missing grant blocked a tracker

**How it showed.** With `--grants`, a host that was cut off started a new tenant. Nothing more was saved, and the daemon could not restart. After adoption, 15 s was billed as 3. Found by the review of release 0.2.0.

**Cause.** `no_grant` was retried for ever, at the head of the queue.

**Fix.** The append is sent again with `ungranted=save`, since the change has happened. For the next 10 s no grant is waited for.

**Cost.** While the host is cut off, a new tenant's take delays other events by 2 s, at most once in 12 s. A Go `Recorder` that wraps a journal must pass on `AppendUngranted`.

**Tests.** "a take with no grant" in `TestATrackerSavesOnlyWhatRan`, and `test_a_missing_grant_holds_up_nothing`.

**Area.** trackers
