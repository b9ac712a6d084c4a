# Bug 253: a small step back still lost a whole run

**Showed.** After a step back of 1 s, a stamped take was placed before the stop that it followed, and its 10 s went unbilled. It took two stops in a row, a renew that raced the stop, or a second step.

**Found by** a tester.

**Cause.** The fix of [bug 144](bug-144-a-small-step-back.md) stands back where an event may be a late retry, and did so for stamped events too.

**Fix.** An event with no time and no hold happens as it is appended, so it goes up to its sandbox's latest event, by no more than the step. The tester's four runs are billed to within the step.

**What remains.** An event with a hold or a caller's time is still left alone in those three cases, as it may really be earlier. That part is open.

**Test.** `TestP9AStampedTakeFollowsItsStopWhateverElseCameAroundASmallStepBack`. `TestP9ADatedTakeFollowsTwoStopsThroughASmallStepBack` shows what remains, and is expected to fail.
