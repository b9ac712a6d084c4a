# Bug 3220: the remainder of a free trial was charged

**Showed.** With whole hours, 0.9 free hours and 1.5 paid ones were invoiced as 2.

**Cause.** Free and paid windows shared a remainder.

**Fix.** A trial has its own.

**Test.** `TestNoRemainderOfAFreeTrialIsCharged`.
