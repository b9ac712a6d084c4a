# Bug 2327: with a key that read no invoices, the end of a short first period missed its invoice

**Found by** a model that tried other fixes from outside.

**Showed.** With the rights that release 0.4.0 asked for, a draft invoice got 100 of 5,100 tokens. The rest was `too_late`, and was tried again only a day later.

**Cause.** The fix of bug 2310 took a 403 for the lack of a draft.

**Fix.** Such usage is listed as `no_permission`, with its deadline, and is tried each minute. The key is also tried at each start and hourly, so the missing right is listed before any usage needs it. Sending without the invoice was rejected: after a pause or a new anchor, the usage would be lost in silence.

**Cost.** One read an hour. If the key is not mended within the grace period, the usage is `too_late`, and `late: next_invoice` bills it.

**Test.** `TestAKeyThatMayNotReadInvoicesIsNamedEarlyAndCostsNothingOnceMended`.
