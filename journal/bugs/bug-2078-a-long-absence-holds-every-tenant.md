# Bug 2078: a long absence holds up tenants that the host never had

**Partly fixed.** Found by a model that tested release 0.4.0 from outside.

**Showed.** A host with grants was away for longer than `--retain`, and than a second for each free 32 MiB. Other hosts' events then waited as `awaits_watermark`, so their tenants' windows stopped closing. No bill was wrong.

**Cause.** [The horizon](../158-a-horizon-for-small-stores.md) is measured from the cell's watermark.

It allowed 32 MiB of backlog for each second, however few hosts were away.

**Fix.** The leader counts the hosts that the frontier has passed, and allows each 1 MiB a second, which is a whole cell's peak. One such host can then be away for twelve days for each free terabyte, in place of nine hours.

**Cost.** A host that saves faster than that, for longer than `--retain`, may return to a store that lacks room for its backlog.

**What is left.** A longer absence still holds every tenant. Retention frees only a prefix of the log, so the whole backlog must fit behind the events that have passed it. With no horizon, a stall that ends at the host's return would become one that needs an operator. A whole fix needs a way to drop sealed windows from the middle of the log. [Journal 2410](../2410-room-for-a-return.md) says what stands in its way.

**Tests.** `TestBug2078AnAbsenceHoldsOnlyItsOwnTenantsWhileThereIsRoomForItsBacklog`. `TestBug2078AnAbsencePastTheHorizonHoldsOnlyTheHostsOwnTenants` expects the failure that is left.
