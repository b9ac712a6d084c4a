# Bug 3840: a standby took over from a leader that was writing

**Area.** biller

**Found by** a run of `big-bill` on separate machines.

**Showed.** With no fault, the standby took over in the first busy window, which then closed after 18 s. Its first two tries failed because the leader's streams had moved on meanwhile.

**Cause.** Only the roster counted as a sign of life. The leader's renewals shared a full link with its pages, and came one after another with two reads between them, so one stalled request was enough. That the link stalled them is inferred from the logs.

**Fix.** A commit or a stored page counts as a sign of life too. A second loop does nothing but renew the entry.

**Test.** `TestBug3840ALeaderThatWritesIsNotSilentThoughItsRenewalsAreHeldUp`.
