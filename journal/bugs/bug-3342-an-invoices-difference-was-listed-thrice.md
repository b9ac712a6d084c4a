# Bug 3342: one invoice's difference was listed up to three times

**Showed.** After the periods began anew, one missing unit was listed under several ids. Settling each would bill it several times.

**Cause.** Each day's check guessed the period's bounds, and the id had that guess.

**Fix.** A check that finds a difference is replaced by one with the invoice's own bounds.

**Test.** `TestOnlyARealDifferenceIsListedAfterThePeriodsBeginAnewAndOnlyOnce`.
