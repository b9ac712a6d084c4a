# Bug 5040: a trial beside a paid subscription dropped its corrections

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** A paying customer had a second subscription to the same meter, on trial. The bills had 10,001 tokens and Stripe 1,001, with nothing listed.

**Cause.** A meter counts by customer, so the paid subscription charges the overlap. Four places asked only whether any subscription was on trial: the conversion of an adjustment, the move of a late event, the comparison of invoices, and the recovery of a lost state. And an event's invoice was taken to be the oldest subscription's, even if that was the trial.

**Fix.** Time is free only if no subscription with the meter pays for it. All four places ask that, and an event goes by the subscription that pays for its time.

**Also found.** The seeded stories now give two in five a second subscription. Seed 40 then lost a unit: while no subscription showed a new meter, another product's trial made a row's usage count as free, and its remainder was never charged. Such a row now waits as `no_subscription`.

**Cost.** None was measured. It makes no further call to Stripe.

**Tests.** `TestBug5040ATrialBesideAPaidSubscriptionMakesNothingFree`, `TestBug5040AnInvoiceIsComparedThoughAnotherSubscriptionIsOnTrial` and `TestInvoicesEqualTheBillsWhateverFails`.
