# Bug 1183: Stripe got a credit twice after a lost state

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** A lost state had sent a credit whole. The new one split it, and sent the rest under a new identifier.

**Cause.** That of bug 2055.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**What failed.** Looking for the credit in the summaries missed one that the lost state had sent in part.

**Cost.** A lost state needs a person.

**Test.** Those of bug 2055.

**Area.** delivery
