# Bug 2330: a queued difference that was settled was deducted twice

**Found by** a model that tried other fixes from outside.

**Showed.** A held difference of 5,000 was settled. When 7 more tokens from before the loss were mapped, `unproven` advised a refund of 4,993.

**Cause.** Dropping the event took its value out of the state's total, and its id took the value out again.

**Fix.** A state that has the event when it is settled treats it like any settled event, and remembers not to deduct its id. Other states still go by the id.

**Cost.** None.

**Test.** `TestAQueuedDifferenceThatWasSettledIsDeductedOnce`.
