# Bug 3222: a lost state's event of remainders was never compared

**Found by** seed 345 of `TestInvoicesEqualTheBillsWhateverFails`, once that edited the mapping.

**Showed.** After a recovery, Stripe had one unit more than the bills, and nothing was listed.

**Cause.** The lost state had converted rows out of order, and sent 1 while its credit of 1 waited. In order, the new state made no event, so it compared nothing for that customer's meter.

**Fix.** A charge from before a loss is compared even if it rounds to nothing.

**Test.** `TestAnEventOfRemaindersIsComparedThoughANewStateMakesNone`.
