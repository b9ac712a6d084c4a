# Bug 2308: a difference that was settled was sent too

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** 5,000 tokens were billed by hand and settled, and Stripe got 5,007.

**Cause.** A difference's id changes with its amount, and another row had joined it.

**Fix.** Each id is remembered with its amount. Settling one drops that amount, and leaves the rest.

**Cost.** None.

**Test.** `TestSettlingADifferenceDropsTheAmountThatItsIdWasListedWith`.
