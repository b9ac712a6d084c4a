# Bug 2310: usage from a subscription's pause was sent with a date that no invoice covers

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** It was held during the pause, and sent when the subscription resumed.

**Cause.** The period before the new billing anchor was taken to have an invoice.

**Fix.** Usage from just before the anchor is `too_late`, unless the subscription's latest invoice is a draft from the regular end of a period that has it. By Stripe's manual, such an invoice takes late usage, and one from an update does not. That also covers an anchor that was reset with no pause.

**What failed.** The first fix relied on the event having been listed during the pause. It missed a `deliver` that was down, an unmapped row, and a hold that replaced the listing. Holding all usage before an anchor was rejected: a subscription that is anchored to the first of the next month looks the same.

**Cost.** One read for each such event. A key that may not read invoices gets `too_late` for the last usage of a short first period.

**A case that changed.** One script for bug 2055 begins a period by resetting the anchor. If a window is still unsent then, it is now listed as `too_late`, and the script waits in vain for an empty list: 2 of 6 runs on busy cores. A copy that ends the period regularly passes.

**Left.** The subscription shows no trace of a pause that ended with the old anchor.

**Tests.** `TestUsageFromAPauseThatTheDeliveryNeverSawIsListedOrMoved`, `TestUsageFromAPauseIsNotSentWithItsOwnDateOnResuming`, `TestTheLastUsageOfAShortFirstPeriodReachesItsDraftInvoice`.
