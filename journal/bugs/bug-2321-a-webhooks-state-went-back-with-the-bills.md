# Bug 2321: a webhook misses changed rows if its state goes back with the bills

**Found by** the model that fixed bug 2304.

**Showed.** Both were restored, and a recovered cell then closed a window with other amounts. The webhook dropped the row as a repeat, and nothing was listed.

**Cause.** Only the receiver knows what it was sent, and it answers a repeat with 2xx. The state and the database are byte for byte those of a delivery that paused.

**Fix.** **Open.** [Entry 635](../635-what-delivery-and-the-archive-leave-open.md) has the rejected options, and [entry 637](../637-what-could-close-the-webhooks-bugs.md) one that is left to try.

**Cost.** None.

**Test.** `TestAChangedRowIsListedThoughAWebhooksStateWentBackWithTheBills` is expected to fail.

**How it ended.** The cells notice that the database went back, and the webhook's delivery lists `not_compared`. See [entry 1362](../1362-delivery-after-a-setback.md). The test passes.
