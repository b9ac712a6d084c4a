# Bug 5802: a reboot marked a sandbox that only had meters on that host

**Area.** agent

**Found by** a model-run test of the fix of bug 5034, on real processes. It was never released.

**Showed.** A host reported the traffic of a sandbox that ran elsewhere, in a renew. Five minutes after that host rebooted, the sandbox was marked `guessed`. Its amount was right.

**Cause.** The journal lists any renewed sandbox, though a renew that only carries meters begins no stay.

**Fix.** A sandbox that has had neither a take nor any terms gets only the first note, which has no mark.

**Cost.** A run that was begun by a renew with no values at all is cut at the reboot, and is not marked.

**Test.** `TestBug5802…`.
