# Bug 2055: a lost state lost most of a credit

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Bills had 3,642.9 GPU-seconds, and Stripe 4,483.0. A restored state gave a credit twice.

**Cause.** The new state cut the credit differently under the same identifiers, and took Stripe's duplicate for success.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**Cost.** A lost state needs a person.

**Test.** `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored`, and the seeded `TestInvoicesEqualTheBillsWhateverFails`.
