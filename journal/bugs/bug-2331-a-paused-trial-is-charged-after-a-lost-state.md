# Bug 2331: after a lost state, a trial that ended in a pause is charged (open)

**Found by** a model that tested the fix of bug 2329 from outside.

**Showed.** A Stripe state was lost during a free trial, whose subscription then paused. When the customer resumed, 5,000 free tokens were invoiced, and nothing was listed.

**Cause.** `hadTrial` sees no paused subscriptions.

**Why it is open.** No fix has been tried, and no test shows it.
