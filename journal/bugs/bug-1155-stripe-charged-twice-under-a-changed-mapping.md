# Bug 1155: Stripe charged twice after a lost state and a changed mapping

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** A customer's id, a meter or `prefix` changed, and the state was then lost. Earlier windows were sent again.

**Cause.** Stripe shows a repeat only under the same identifier, or for the same customer and meter.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**What failed.** A `revision` in the mapping, which left bug 2300.

**Cost.** A lost state needs a person.

**Test.** `TestALostStateStopsUnderAChangedMappingUnlessFromIsAfterAllThatWasSent`.
