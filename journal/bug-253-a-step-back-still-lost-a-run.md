# Bug 253: a small step back still lost a whole run

**Showed.** After a step back of 1 s, a stamped take was placed before the stop that it followed, and its 10 s went unbilled. It took two stops in a row, a renew that raced the stop, or a second step.

**Found by** a tester.

**Cause.** The fix of [bug 144](bug-144-a-small-step-back.md) stands back where an event may be a late retry, and did so for stamped events too.

**Fix.** An event with no time and no hold happens as it is appended, so it goes up to its sandbox's latest event, by no more than the step. The tester's four runs are billed to within the step.

The same script with a hold for each event still lost three runs. The rule had guessed an order that the journal knows, so a hold now notes, in memory, the last event that was appended before it. If its sandbox has had none since, its event goes up as a stamped one does. No format changes.

**What remains.** In those three cases an event is still left alone if it has a caller's time, or a hold that a restart or another event of its sandbox has come after. It may really be earlier, and moving a late take past its own stop would bill a run that never was. That part is open.

**Tests.** `TestP9AStampedTakeFollowsItsStopWhateverElseCameAroundASmallStepBack` and `TestP9AHeldTakeFollowsAStopThatWasSavedBeforeItsHold`. `TestP9AHoldThatAStopOvertookKeepsItsTimeAfterASmallStepBack` guards the other side. `TestP9ADatedTakeFollowsTwoStopsThroughASmallStepBack` shows what remains for a caller's time, and is expected to fail.
