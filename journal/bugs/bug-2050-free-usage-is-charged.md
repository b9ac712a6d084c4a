# Bug 2050: usage that the mapping calls `unbilled` was charged

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** With 100 paid and 900 free tokens, Stripe got 1,000.

**Cause.** `MetersFor` read `unbilled` only if no meter matched.

**Fix.** An entry of `unbilled` wins, unless the meter is an exception to it; see [entry 631](../631-one-check-before-a-stripe-event-is-sent.md).

**Cost.** None.

**Test.** `TestUnbilledUsageIsFreeThoughAMeterPicksIt`.
