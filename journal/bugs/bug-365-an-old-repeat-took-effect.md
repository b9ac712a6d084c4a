# Bug 365: an old change that was given again took effect if its call timed out

**Showed.** A start from before `--max-late` was given again in an outage. Its ended sandbox was renewed for ever. An old hibernate or size took effect likewise.

**Found by** a tester, a model.

**Cause.** Any refused change was applied if its caller had stopped waiting.

**Fix.** That is only for one that is no repeat, and was in time when it was recorded.

**Cost.** A new change that is already too old when it is recorded has no effect, even if its caller does not hear of the refusal. That is logged.

**Test.** `TestAnOldChangeThatIsGivenAgainChangesNothingThoughItsCallTimesOut`.
