# Bug 2343: usage of a free trial is charged if it is reported after the trial

**Found by** a model that tested delivery on real processes.

**Shows.** A sandbox ran for 6 s in a customer's free trial. Its start and stop were reported, with their true times, after the trial had ended. The 6 s were on the paid invoice in Stripe, and nothing was listed. Release 0.4.0 does the same.

**Cause.** A late change is an adjustment in a later row. The stream gives a row with its adjustments added in, so `deliver` dates all of it by the row's window.

**Not tried.** The database has each adjustment's window. If the stream gave that, `deliver` could date or hold the part that falls in a trial. That changes the stream, events' identifiers and the totals that are compared after a lost state.

**Test.** `TestUsageOfAFreeTrialIsFreeThoughItIsReportedAfterTheTrial`, expected to fail.

**How it ended.** The stream gives each adjustment's window, and one for a trial makes no event. See [entry 1360](../1360-a-stripe-mapping-has-dates.md). The test passes, beside `TestAnAdjustmentIsFreeOnlyIfItsOwnWindowIs`.
