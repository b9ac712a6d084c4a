# Bug 2053: a backlog was sent to an invoice that was final

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** With 25 or more customers, usage went to one whose subscription had ended, or who had none.

**Cause.** Only renewed subscriptions were listed, and any other customer's invoice was taken to be open.

**Fix.** All are listed, and a customer with none is held as `no_subscription`; see [entry 631](../631-one-check-before-a-stripe-event-is-sent.md).

**Cost.** As for bug 2052.

**Test.** `TestABacklogIsHeldForEachCustomerWithNoOpenInvoice`, `TestUsageAfterACancellationIsListed`.
