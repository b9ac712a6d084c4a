# Bug 2300: a Stripe state and mapping that were restored together charged twice

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** What a later mapping had sent to a new customer id was sent again to the old one.

**Cause.** The two files are byte for byte those of a delivery that paused.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**Cost.** A lost state needs a person. The witness must have survived.

**Test.** `TestAStateThatIsRestoredWithItsMappingChargesNothingTwice`.
