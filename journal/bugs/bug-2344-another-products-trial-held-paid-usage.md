# Bug 2344: the trial of another product held paid usage

**Found by** a model that tested the fix of bug 2334 on real processes.

**Showed.** A paid subscription was replaced while a window was late, and the customer was trying an add-on with a flat price. With `late: next_invoice`, 900 paid tokens were listed as "usage of a free trial", and were on no invoice.

**Cause.** Since bug 2334, the trial of a subscription that is paused, or has no metered price, counted for every meter.

**Fix.** Such a trial holds an event only if no subscription to the event's meter ran at its time.

**Cost.** With no such subscription, an add-on's trial still holds the usage, as it looks like a trial whose metered price was removed. After a lost state, it still makes a total `unproven` (bug 2331).

**Test.** `TestPaidUsageIsMovedDespiteTheTrialOfAFlatPrice`.
