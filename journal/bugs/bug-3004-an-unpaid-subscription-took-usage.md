# Bug 3004: usage went to a subscription whose first payment never came

**Showed.** It was on no invoice, and nothing was listed.

**Cause.** Every status but `paused` counted as invoicing.

**Fix.** `incomplete` and `incomplete_expired` do not, so the usage waits as `no_subscription`.

**Test.** `TestUsageWaitsForASubscriptionsFirstPayment`.
