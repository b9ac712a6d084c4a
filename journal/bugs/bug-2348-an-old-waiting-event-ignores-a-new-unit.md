# Bug 2348: an event that release 0.4.0 left waiting ignores a new unit

**Found by** a model that tested the fix of bug 2337 from outside.

**Showed.** Release 0.4.0 left events unsent. After the upgrade, `unit` went from 1 to 1000. Stripe got 5,000 where the mapping says 5, and nothing was listed.

**Cause.** Such an event has no record of its line. `replacement` holds it for a new name or dimension, but not for a new unit or amount.

**Why it is open.** No fix has been tried, and no test shows it.

**How it ended.** Such an event is held by name until a person approves it. See [entry 1360](../1360-a-stripe-mapping-has-dates.md). Tests: `TestAStripeStateOfRelease4GoesOnToExactInvoices`, and `TestWhatRelease5LeftWaitingIsHeldIfItsEntryChangesWithTheUpgrade`.
