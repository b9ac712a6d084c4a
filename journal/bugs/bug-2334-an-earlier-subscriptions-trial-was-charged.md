# Bug 2334: the free trial of an earlier subscription was charged

**Found by** the model that fixed bug 2331.

**Showed.** Delivery was down during a trial. That subscription ended or paused, and the customer got a new one. With `late: next_invoice`, 5,000 free tokens were on its first invoice. No state was lost.

**Cause.** Only the running subscription's trial was checked before usage was moved.

**Fix.** All of the customer's subscriptions are, by the same rule as after a lost state. The usage is listed as `too_late`.

**Cost.** It caused bug 2344.

**Test.** `TestNoUsageIsMovedOutOfTheFreeTrialOfAnEarlierSubscription`.
