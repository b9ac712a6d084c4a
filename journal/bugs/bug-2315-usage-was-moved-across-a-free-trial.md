# Bug 2315: late usage was moved out of a free trial, or into it

**Found by** a model that read release 0.4.0, and saw that `trial_end` was never read.

**Showed.** With `late: next_invoice` and an outage, 5,000 tokens from a trial were charged on the first paid invoice. Usage from before the trial was moved into it, and so was free.

**Cause.** A trial was taken for an ordinary period.

**Fix.** A trial's usage keeps its date, however late. Other usage is moved only once the trial has ended.

**Cost.** None.

**Test.** `TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt`.
