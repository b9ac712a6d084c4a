# Bug 3644: a restored state charged twice under another mapping

**Showed.** A Stripe state and `FILE.deliveries` went back, and the bills did not. The later copy had used another meter, prefix or customer. In 9 of 12 such stories, the same usage was sent again and nothing was listed.

**Cause.** A state that had sent under the present prefix skipped the probe, and relied on repeating an identifier. The probe also read only the event's own meter.

**Fix.** Every run that starts with a backlog reads the first minute of up to four lanes: in each of the customer's meters, and wherever the tenant's usage has gone before. It stops if Stripe has more than the state sent, and had none such in the month before. In the event's own lane the amount must match too, since another database may share that. It reads them again an hour later, when the summaries have caught up.

| Rejected | Why |
| --- | --- |
| Any excess stops it | Other products feed the same account's meters. |
| The serial number inside the SQLite bills | A frozen `deliver` would hold the biller's lock. |
| The file's change time | A change of owner looks like a restore. |
| Listing every start with a backlog | Nobody would read the list. |

**Cost.** A start with a backlog reads up to four summaries for each meter, at 20 a second. A second database stops the first for a person, if a customer's first usage of another meter in a month falls in a probed minute.

**Tests.** `TestBug3644AStateThatWentBackWithoutTheBillsChargesNothingTwice`, `TestBug3644WhatStripesSummariesLackedAtTheStartIsFoundLater`, `TestAMeterThatOthersFeedStopsNoRestart`.
