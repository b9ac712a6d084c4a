# Bug 639: a sandbox that the old daemon started during a takeover was ended

**Showed.** The Python tracker read the journal's list, asked `alive` about it, and only then fenced the old daemon. A sandbox that was started in between was in no list and no history, so its end was assumed.

**Fix.** The tracker fences first, with an empty first part of the history.

**Test.** `test_bug_639_a_sandbox_that_the_old_daemon_starts_during_a_takeover_runs_on`.

**Area.** trackers
