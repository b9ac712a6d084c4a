# Bug 5045: a new subscription gave a false difference

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** A subscription was replaced, with a right last invoice. At the old period's regular end, the new one's usage so far was listed as being on no invoice.

**Cause.** As in [bug 5044](bug-5044-cancelled-usage-was-listed-twice.md), whose fix ends this too.

**Test.** `TestBug5045ANewSubscriptionsUsageIsNotMissedOnTheOldOnesInvoice`
