# Bug 3003: usage from before a price was put on an existing item was on no invoice

**Showed.** Nothing was listed.

**Cause.** A price was dated by its item.

**Fix.** It is no older than the price itself. An old price still hides the change, and the invoice is then listed as `invoice_differs`.

**Test.** `TestUsageFromBeforeItsPriceWasPutOnAnItemIsListedOrMoved` and `TestAFinalInvoiceThatDiffersFromWhatWasSentIsListed`.
