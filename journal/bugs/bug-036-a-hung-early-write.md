# A write that hung ahead of its sync went unnoticed

**How it showed.** A leader kept the lead, and a follower blocked every election.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** Only the write that syncs was timed, and not the job that copies large entries into the log before it.

**Fix and cost.** `waited`, in `consensus/health.go`, times both, and every decision about a disk uses it. No cost is known.

**Tests.** `TestALeaderWhoseEarlyWriteHangsHandsOver` and `TestAFollowerWhoseEarlyWriteHangsHoldsUpNoElection`. Both fail without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
