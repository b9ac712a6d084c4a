# Bug 525: certificates were issued one at a time

**Cause.** Issuing held the CA's lock across all its syncs, and waiters polled.

**Fix.** Only a change to the revocation list needs that lock. An issuer reads the CA without it, and takes it only if the list must be mended or anything looks wrong. Two issuers of one directory take turns by a lock on a file there.

**Figures.** `BenchmarkIssueAtOnce`, 64 at a time on two cores and a disk that other work shared. For 12,000, release 0.2.0 took 18, 24, 28 and 25 s. This took 22, 30 and 28 s, and a fourth run was stopped at 45 s, a limit that included deleting its files. So it is about a tenth slower than 0.2.0. For 1,000 on four cores, 0.3.0 took 5.9 s against 1.1 s for 0.2.0. [Entry 360](../360-other-inputs-for-the-commands.md) tried the simulator's 12,000 hosts.

**Tests.** `TestIssuingDoesNotWaitForTheCAsLock` and `TestIssuersOfOneDirectoryLeaveAPairThatMatches`.
