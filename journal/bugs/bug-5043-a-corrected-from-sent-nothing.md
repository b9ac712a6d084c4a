# Bug 5043: windows that a wrong `from` had skipped vanished

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** The mapping's `from` was too late, and was corrected. Stripe had 1 token of 5,001, with nothing listed.

**Cause.** Skipped rows left no record.

**Fix.** The state records their windows, and lists as `skipped` those that the present `from` includes. `--start-over` sends them, and clears each as its marker comes.

**Not chosen.** Refusing the edit stops every tenant for a mistake that touches only the past. Sending by itself would charge twice if someone merely deletes an old `from` whose windows were invoiced another way.

**Cost.** Two lookups and a write for each skipped row. What 0.6.0 skipped has no record.

**Test.** `TestBug5043WindowsThatFromSkippedAreListedOnceItIncludesThem`.
