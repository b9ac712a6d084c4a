# Bug 2331: after a lost state, a trial that ended in a pause was charged

**Found by** a model that tested the fix of bug 2329 from outside.

**Showed.** A Stripe state was lost during a free trial, whose subscription then paused. When the customer resumed, 5,000 free tokens were invoiced, and nothing was listed.

**Cause.** Trials were read only from subscriptions that would invoice the meter now.

**Fix.** A subscription that is paused, or has no metered price, still gives its trial. That trial counts for each of the customer's meters.

**Cost.** Such a trial of another product also makes a total `unproven`. Stripe shows only a subscription's last trial, so one that a later trial has replaced is not seen.

**Test.** `TestADifferenceOfATrialThatEndedInAPauseIsOnlyListed`.
