# Bug 3340: an edit that was lost with the state charged twice in silence

**Showed.** The state, the mapping and the database went back to before a meter was renamed. Stripe got the same 700 tokens on both meters, and nothing was listed.

**Cause.** After a short setback, delivery relied on a repeated identifier, which has the meter's name in it. A state that was newer than the restored database was not doubted at all, for a webhook either.

**Fix.** A state that has restarted, and lacks a window that had closed, lists `not_compared` unless it stops. Stopping for every such state would need a person after a mere failover. Since [bug 3644](bug-3644-a-restored-state-charged-twice-under-another-mapping.md), it stops if Stripe shows the first charge.

**Test.** `TestAStateThatWentBackWithAnEditOfItsMappingStops`, `TestASetbackThatStripeDoesNotShowIsListedUntilItIsSettled`.
