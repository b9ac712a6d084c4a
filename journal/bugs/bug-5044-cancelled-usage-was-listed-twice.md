# Bug 5044: a cancelled subscription's usage was listed twice

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** 1,000 tokens were on no invoice. `invoice_differs` listed them after the cancellation, and again under another id at the regular end of the period.

**Cause.** A check that was planned before the cancellation kept the regular end.

**Fix.** A check's period ends where its own subscription did. The two checks then become one. Another subscription's end does not cut it, since that could hide a missing invoice.

**Test.** `TestBug5044TheUsageOfACancelledPeriodIsListedOnce`
