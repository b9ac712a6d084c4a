# Bug 2303: a lasting server error for one customer stalled all of Stripe's

**Found by** a model that read release 0.4.0.

**Showed.** While reading one customer's subscriptions or summaries failed, no later window was sent.

**Cause.** Only failures to create an event counted towards holding it.

**Fix.** Failed reads count too, and a failed daily check is put off.

**Cost.** None.

**Test.** `TestACustomerThatCannotBeReadHoldsUpNoOther`.
