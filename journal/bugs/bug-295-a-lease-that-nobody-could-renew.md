# Bug 295: a fence sealed a busy host whose agent had been down

**Showed.** An agent was down for two leases while its sandbox ran on, and `host retire` was given with no `--force`. The journal sealed as it returned, before its daemon could renew, and 13 s were billed as 4.

**Found by** a tester, a model, in the fix of bug 28.

**Cause.** A sandbox counted as gone once its lease had run out, even if nobody could have saved a renew.

**Fix.** For a retirement, a listed sandbox counts as running until the journal has been able to take appends for one whole lease. A start, a pause of over 2 s and a refusal each begin that again.

**Cost.** After a start, a sandbox that died unrecorded holds a retirement up for one lease. A daemon that alone is down for a lease still leaves the same events as a dead sandbox.

**Test.** `TestP6AFenceIfIdleWaitsForARenewThatTheAgentCouldNotTake` fails without the fix. The tester's script passes. Nothing else was tried.
