# Bug 2015: a sandbox that outlived a forced exit ran free

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** An agent with `--retire-on-exit=force` was stopped for 35 s, while its sandbox ran on. Of 41 s, 14 were billed, and nothing was listed.

**Cause.** The forced reap was untracked, so only rule 9 could overrule it: within the lease, and only if the event before it gave that lease.

**Fix.** A tracker's sandbox gets a sign and a tracked assumed reap, which the `heard` note of its history overrules. Any other sandbox has its last renew said again, at that renew's time and with its lease, so rule 9 applies. No billing rule changes.

**What failed.** The first fix dated a renew at the exit. A model that tested it found that the renew proved time which nobody had seen: a sandbox that had moved and ended was billed 17 s for 4.

**What is left.** [Bug 2362](bug-2362-some-forced-reaps-stand.md).

**Cost.** One more event for each sandbox. A tracker's sandbox that is missing at the exit ends at its last renew, as after any assumed reap. If it had moved, the time from there to the adopt is then free, which is up to a third of a lease.

**Tests.** `TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout` and `TestP9AForcedExitProvesNothingOfASandboxThatHasMoved`.
