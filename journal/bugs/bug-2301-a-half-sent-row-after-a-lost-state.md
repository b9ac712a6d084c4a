# Bug 2301: a half-sent row was charged wrongly after a lost state

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** 1,500 tokens were charged as 2,500 or 1,000, under an unchanged mapping.

**Cause.** An event's lines and identifier depend on which meters Stripe had when the row was converted.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**Cost.** A lost state needs a person.

**Test.** `TestAHalfSentRowIsChargedOnceThoughTheStateIsLost`.
