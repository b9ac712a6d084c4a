# Bug 3221: usage of a free trial was listed as `too_late`

**Showed.** The entry's remedy was to bill it by hand.

**Cause.** Lateness was judged before the trial.

**Fix.** A late event from a trial of the meter's own subscription is dropped. If the trial may be another product's, the entry says so.

**Test.** `TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt`.
