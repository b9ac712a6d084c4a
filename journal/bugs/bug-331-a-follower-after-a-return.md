# Bug 331: after going back to 0.1, a follower missed rows

**Showed.** The biller was upgraded, put back to 0.1 with its backup, and upgraded again. A follower charged 31 of 52 events, and was never refused.

**Found by** a tester, a model, in the fixes of bugs 182 and 294.

**Cause.** Its number was ahead of those that the earlier release then gave out, and an earlier format was not checked.

**Fix.** In format 2, a number that is no window's end is refused. In format 3, one above the last commit is.

**Cost.** None was seen.

**Test.** `TestP9AFollowerIsToldOfAReturnToAnEarlierRelease` fails without the fix. The tester's script passes. Nothing else was tried.

**Area.** biller
