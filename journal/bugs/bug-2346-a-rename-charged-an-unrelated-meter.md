# Bug 2346: renaming a meter charged its waiting lines to an added meter

**Found by** a model that tested delivery on real processes.

**Showed.** Token events waited. A meter for memory was added, and the tokens' meter was renamed. Stripe was sent the memory of a sandbox that had ended before either edit. No release has this fault.

**Cause.** The fix for bug 2337 converted a line's free amounts whenever its only event left its meter, even if that event's amount was still billed.

**Fix.** While the amount is still billed, the line's free amounts stay free, unless the event's former meter now takes one.

**Cost.** None known.

**Test.** `TestRenamingAMeterChargesNoWaitingUsageToAnAddedOne`.

**How it ended.** The guess is gone. An added meter takes the windows from its `from`. See [entry 1360](../1360-a-stripe-mapping-has-dates.md).
