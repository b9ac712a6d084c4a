# Bug 5042: a tenant that became unbilled lost its refund

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** Stripe was charged 12 s for a passed host. The tenant became `unbilled`, the host returned, and the refund of 11 s vanished. The reverse happened too: late usage of free time was charged once the tenant paid.

**Cause.** `unbilled` has no dates, and a row went wholly by the present mapping, with its adjustments of earlier windows.

**Fix.** The state keeps how far delivery had come when each tenant last changed. An adjustment of an earlier window is listed as `not_sent`, and not sent.

**Not chosen.** Keeping every span, and sending or dropping by it. Tenants close at different times and a row can wait, so a window's own row may have gone by either mapping. And an unbilled tenant has no customer to refund.

**Cost.** A row in the state for each mapped tenant, which each edit reads. A person must settle each such adjustment. A state of 0.6.0 shows only who had been charged, so it does not know of a tenant that began to pay before the upgrade.

**Tests.** `TestBug5042ARefundOfATenantThatIsNowUnbilledIsListed`, `TestBug5042AStateOfTheLastReleaseKnowsWhichWindowsWereCharged` and the seeded `TestEachAdjustmentIsChargedOrFreeAsItsWindowWasOrIsListed`.
