# Bug 2056: a lost state charged a remainder twice

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** 1.2 million tokens were charged as 2 million.

**Cause.** The new state converted rows in another order, so another row took the remainder, under an identifier that Stripe had not seen.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**Cost.** A lost state needs a person.

**Test.** `TestARemainderIsNotChargedAgainByANewState`.
