# Bug 2306: a Stripe state that is lost with its witness can charge twice

**Found by** the model that fixed bug 2055.

**Showed.** With a new `prefix`, 5 tokens were invoiced as 10. Under an unchanged mapping, seeded stories resent usage and credits that cancel within a minute. A copy from the middle of a recovery can send a difference again, if that is negative or Stripe's total still lags.

**Cause.** Only Stripe is left to show the loss, and it shows a repeat only under the same identifier, or in a total for the same customer and meter.

**Fix.** A start with a new state or a new `prefix` (bug 2324) reads Stripe's summary for the minute of the first unsent event, in up to four lanes. If Stripe has more than the state can have sent, delivery stops with `state_lost`. That needs no identifier, and so covers a new `prefix`. Reading every lane was rejected: at 20 reads a second, 10,000 lanes would delay each restart by eight minutes.

A state that has never sent also reads that minute for up to 200 customers who are not in the mapping, if the event is over a day old. It stops if one has exactly that usage.

**Open** if the events are over a day old, and the meters have changed, or the customers' ids have and the state was restored, or the account has more such customers or over 2,000 subscriptions. PostgreSQL on another machine avoids that.

**Cost.** Four reads at a start with a backlog, and up to 220 more at a first run. A second database that shares a customer's meter may be asked for `other_database`, though it has its own `prefix`.

**Tests.** `TestAStateLostWithItsWitnessChargesNothingTwiceUnderAChangedMapping`, `TestAStateRestoredWithItsWitnessStopsUnderANewPrefix`, `TestAStateLostWithItsWitnessChargesNothingTwiceUnderANewCustomer`. `TestAStateRestoredWithItsWitnessChargesNothingTwiceUnderANewCustomer` is expected to fail.

**How it ended.** The cells notice that the database went back, and delivery stops as `state_lost`. See [entry 1362](../1362-delivery-after-a-setback.md). The test that was expected to fail passes.
