# Bug 2015: a sandbox that outlived a forced exit ran free

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** An agent with `--retire-on-exit=force` was stopped for 35 s, while its sandbox ran on. Of 41 s, 14 were billed, and nothing was listed.

**Cause.** The forced reap was untracked, so only rule 9 could overrule it: within the lease, and only if the event before it gave that lease.

**Fix.** [The reap says that it is forced](../612-what-a-forced-reap-says.md), and later events overrule it. A sandbox with a lease and no tracker has its last renew said again with that lease, so that a stop can overrule the reap too.

**What failed.** The first fix dated a renew at the exit. A model that tested it found that the renew proved time which nobody had seen: a sandbox that had moved and ended was billed 17 s for 4. The second saved a sign, which did the same for tracked sandboxes: bug 2363.

**What is left.** [Bug 2362](bug-2362-some-forced-reaps-stand.md).

**Cost.** One more event for each such sandbox.

**Tests.** `TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout` and `TestP9AForcedExitProvesNothingOfASandboxThatHasMoved`.
