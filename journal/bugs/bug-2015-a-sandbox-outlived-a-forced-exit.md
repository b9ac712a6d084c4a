# Bug 2015: a sandbox that outlived a forced exit ran free

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** An agent with `--retire-on-exit=force` was stopped for 35 s, while its sandbox ran on. Of 41 s, 14 were billed, and nothing was listed.

**Cause.** The forced reap was untracked, so only rule 9 could overrule it: within the lease, and only if the event before it gave that lease.

**Fix.** A tracker's sandbox gets a tracked assumed reap, and then a tracked renew with a lease of 0. The charge stops at the exit. The sandbox stays on the list, and any later event of that boot proves the time between, as after any restart. Any other sandbox with a lease gets a renew that repeats the lease before its reap, so rule 9 applies. No billing rule changes.

**What would not do.** A tracked reap alone is a doubt, which only a `heard` note overrules beyond the lease. It also takes the sandbox off the list, so a daemon with no history would never be asked about it. The renew alone would prove all the time since a dead daemon's last renew.

**Cost.** One more event for each sandbox. A tracker's sandbox now counts as `lapsed` in the window of the exit.

**Test.** `TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout`.
