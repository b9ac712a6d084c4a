# Bug 3001: after a price change, a period's last window was on no invoice

**Showed.** Usage that was sent in the grace period was in Stripe's summary and on no invoice.

**Cause.** Delivery assumed that grace always applies.

**Fix.** A period in which a price began has no grace, so the event is `too_late` or moved. See [entry 1361](../1361-invoices-are-compared.md).

**Test.** `TestTheLastUsageOfAPeriodWithANewPriceIsListedOrMoved`.
