# Bug 2253: a follower stayed on a stale standby

**Found by** a model that tested this work from outside.

**Shows.** `deliver` took the first server of its URL, a standby that no longer replicated. It sent nothing more, and said that it had caught up.

**Cause.** Readers took any server that answered, and kept it.

**Fix.** Followers prefer a primary, unless the URL has `target_session_attrs`. They use a standby only while no primary answers, and look again every 5 s.

**Cost.** A follower that should read a standby needs `target_session_attrs=prefer-standby`.

**Test.** `TestBug2253AFollowerUsesAStandbyOnlyWhileNoPrimaryAnswers`.
