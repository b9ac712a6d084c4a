# Bug 2078: a long absence holds up tenants that the host never had

**Open.** Found by a model that tested release 0.4.0 from outside.

**Showed.** A host with grants was away for longer than `--retain`, and than a second for each free 32 MiB. Other hosts' events then waited as `awaits_watermark`, so their tenants' windows stopped closing. No bill was wrong.

**Cause.** [The horizon](../158-a-horizon-for-small-stores.md) is measured from the cell's watermark.

**Why it is open.** Measuring from the frontier would end this stall, but bring back a worse one. Retention frees only a prefix of the log, so the whole backlog would then have to fit behind the events that had passed it. A fix needs a way to drop sealed windows from the middle of the log, or a bound on what an absent host can have saved. Neither has been tried.

**Test.** `TestBug2078AnAbsencePastTheHorizonHoldsOnlyTheHostsOwnTenants` expects the failure.
