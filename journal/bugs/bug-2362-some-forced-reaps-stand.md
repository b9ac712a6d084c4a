# Bug 2362: some forced reaps stand, though their sandboxes ran on

**Found by** the models that fixed and tested [bug 2015](bug-2015-a-sandbox-outlived-a-forced-exit.md).

**Showed.** After `--retire-on-exit=force`, a tracker with no history was not asked about the reaped sandboxes, so they ran free. So did the time of the exit, for a sandbox that the list had dropped or that had no lease.

**Cause.** The reap took a sandbox off the list. Overruling it needed the time and lease of the last renew, which a dropped sandbox's record lacks.

**Fix.** [A tracker's sandbox stays listed, and any later renew overrules the reap](../612-what-a-forced-reap-says.md).

**Cost.** After a forced exit, the list shows a tracker's sandboxes until the next tracker ends them.

**What is left.** With no tracker, a stop that no renew precedes overrules the reap only within a lease that the list knew. A daemon that clears up after sandboxes which died at the exit sends the same stop, and would be charged for the whole outage. So the journal [marks that stop](../645-the-list-remembers-a-forced-reap.md), and the bill lists the sandbox as `guessed`.

**Tests.** `TestBug2362…` in `internal/agent/journal`. One of them is expected to fail, and shows what is left.

**How it ended.** Closed as a limit. Two histories give the same events, so the event stays marked `guessed`, and [the limits](../../docs/reference/limits.md#cases-that-no-evidence-decides) give both. Its test is now an ordinary one. The list no longer drops sandboxes, which ends that variant.

**Area.** agent
