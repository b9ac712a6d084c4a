# Bug 3341: usage of an earlier free trial was charged

**Showed.** After a subscription got a second trial, an adjustment to its first was invoiced. So was late usage, under `late: next_invoice`.

**Cause.** Stripe shows only the latest trial.

**Fix.** Such usage is held as `earlier_trial` if it lies between the making of the subscription and its latest trial. Remembering trials was rejected, since a new or upgraded state would lack them.

**Test.** `TestUsageThatAnEarlierTrialMayCoverWaitsForAPerson`.
