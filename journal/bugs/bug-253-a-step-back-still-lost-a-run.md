# Bug 253: a small step back still lost a whole run

**Showed.** After a step back of 1 s, a stamped take was placed before the stop that it followed, and its 10 s went unbilled. It took two stops in a row, a renew that raced the stop, or a second step.

**Found by** a tester.

**Cause.** The fix of [bug 144](bug-144-a-small-step-back.md) stands back where an event may be a late retry, and did so for stamped events too.

**First fix.** An event with no time and no hold happens as it is appended, so it goes up to its sandbox's latest event, by no more than the step. So did a held one whose sandbox had had no event since the hold. That left a caller's time, and a hold that a restart or another event had come after.

**Second fix.** The rule guessed an order from whether the last event had been moved. It now compares when the two times were read, on the boot-time clock. That is exact for a stamp and for a hold, whose slot now keeps its clock's offset. A caller's time is as good as those if it is under 0.1 s old or follows in the same append, unless it is a wake after a reap. A renew that overtook a take or stop no longer holds that back. Comparing the readings also showed that a late resize could be moved past a later one, which no longer happens.

**A restart** forgot a step that the journal had seen, and lost a run after a plain hibernate and wake. The mark now has the step, and a start goes through the events that followed it. The file of sandboxes had no stopped ones either; see [bug 262](bug-262-a-restart-forgets-a-renewed-claim.md).

**Cost.** A new field in the mark and 20 unused bytes of a hold's slot, both of which release 0.2 ignores. A start within five minutes of a step reads the events since it.

**What cannot be told.** Take a hibernate, a reap at T, a step back of 1 s, and a claim dated T − 1 s that comes 0.2 s after the step. Either it was read 0.2 s ago and follows the reap, or it was read 1.2 s ago and the reap is its own. The requests and both clocks are the same, and the journal sees nothing else of a caller, so it could not record more. Moving the second would bill a run with no end, so the claim stays. The reverse error needs a late event whose time the clock shows again within 0.1 s of its append. A hold, or no time, has neither doubt. A hold does fall back to the rule for a caller's time if the events since the step were deleted before a restart, or a kill came before the step was in the mark and the stop was saved after that mark.

**Tests.** `TestP9ATakeFollowsItsStopThroughASmallStepBackAndARestart`, `TestP9ADatedTakeFollowsTwoStopsThroughASmallStepBack`, `TestP9AStampedTakeFollowsItsStopWhateverElseCameAroundASmallStepBack` and `TestP9AHeldTakeFollowsAStopThatWasSavedBeforeItsHold`. `TestP9AnOvertakenEventStaysFirstThroughASmallStepBackAndARestart`, `TestP9AHoldThatAStopOvertookKeepsItsTimeAfterASmallStepBack` and `TestP9ADatedTakeThatMayLieBetweenTwoStopsKeepsItsTime` guard the other side.
