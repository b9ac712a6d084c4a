# Bug 164: a hold's token skipped the check of age

**Showed.** An event with an id and a hold was sent again after its id had been forgotten, and was saved twice.

**Found by** the review of release 0.2.0, as a suspicion.

**Cause.** Only a caller's own time was checked, and a hold overrides that.

**Fix.** An unknown id is judged by its hold's time too.

**Cost.** None.

**Tests.** `TestP1AHoldsTokenLetsNoForgottenIDThrough`.
