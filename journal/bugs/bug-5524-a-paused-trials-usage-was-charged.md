# Bug 5524: a paused trial's usage was charged

**Area.** delivery

**Found by** a model that tested the fix of bug 5041 on real processes. No release has this bug.

**Showed.** A subscription paused at the end of its trial, and its price was added to an older one. 9,000 late tokens of the trial were charged, and nothing was listed.

**Cause.** A paused subscription's meters were not read, so its trial passed for another product's.

**Fix.** They are read, and such usage is held as `earlier_trial`, as it is after a cancellation.

**Test.** `TestBug5524LateUsageOfAPausedSubscriptionsTrialIsNotCharged`
