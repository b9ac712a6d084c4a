# Bug 322: a hold that was open across a second small step back lost its run

**Showed.** A hibernate, a step back of 1 s, a hold for the wake, and another step 3 s later, before the wake was appended. The wake was placed before the hibernate, and 16 s were billed as 2. It is what the fix of bug 253 left.

**Found by** a tester.

**Cause.** The journal remembers one step. A second replaced it unless they overlapped, and every open hold was then taken to be in order.

**Fix.** Two steps also count as one while a hold is open that was taken at a time which the first made the clock show twice. While any hold is open, the journal notes when later events were read, so that one which really overtook the hold stays after it.

**Limit.** The steps that are joined in this way add up to at most twice `--max-skew`, which is as far as a clock that is believed can fall.

**Test.** `TestP9AHoldKeepsItsPlaceAcrossASecondSmallStepBack`, with and without a restart.
