# Bug 2013: meters on another host's renews woke a sandbox

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A gateway with its own agent put egress on renews, before and after a sandbox's reap. The sandbox ran for 2 s and was billed 12 s. The gateway's stay also began last, so it hid the sandbox's later resizes.

**Cause.** The fix of [bug 502](bug-502-meters-wake-a-sleeper.md) passed over such a renew only after its own host's stop. On a host that had never had the sandbox, the renew began a stay.

**Fix.** The condition is gone: a renew that only carries meters begins no stay on any host. It still extends a stay that is open. A database that began after retention cannot tell a gateway from a host whose claim has expired, so it lists the sandbox as `before_history` unless a known stay accounts for it.

**An existing database.** Closed windows stay as they are, and what 0.4.0 charged for such a stay is not refunded. If 0.4.0 has already put that stay's beginning away, the stay goes on for as long as the gateway renews within the lease. A refund would need every archived name to be judged twice at the upgrade. The rules now have edition 3, so a biller of 0.4.0 refuses the state, and two releases cannot take turns with different rules.

**Cost.** If a host's first renews mix bare ones with carriers of meters, the biller reads them again from the cell.

**Tests.** Four of `billingtest.TrackedCases`, a row of docs/billing/rules.md, and `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved`.
