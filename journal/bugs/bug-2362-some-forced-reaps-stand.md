# Bug 2362: some forced reaps stand, though their sandboxes ran on

**Open.** `TestATrackerWithNoHistoryIsNotToldOfAForcedExitsSandboxes` shows the first kind.

**Found by** the models that fixed and tested [bug 2015](bug-2015-a-sandbox-outlived-a-forced-exit.md).

**Showed.** After `--retire-on-exit=force`, a tracker with no history is not asked about the reaped sandboxes, so they run free. So does the time of the exit, for a sandbox that the list had dropped or that has no lease.

**Cause.** The reap takes a sandbox off the list. A dropped sandbox's record lacks the time of its last renew.

**Why it is open.** A renew after the reap kept the sandbox listed, but was false evidence. The list would have to keep such sandboxes apart, with the names of their last changes.
