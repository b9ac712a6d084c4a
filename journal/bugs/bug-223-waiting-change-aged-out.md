# Bug 223: a change that outwaited --max-late in a live tracker was dropped

**How it showed.** The agent was stopped for longer than `--max-late` while a caller waited. An ended sandbox was renewed for ever, a started one never, and a resized one at its old size. Found by a tester. The fix of bug 6 had caused it.

**Cause.** A refused change took effect only if its caller had stopped waiting.

**Fix.** One that was in time when it was recorded, and is refused after waiting, takes effect. A stop is saved as a backfilled reap at its own time. The caller gets the refusal only if the change had meters.

**Cost.** Those meters are lost, and so is the time up to the first renew that is not too old, as the journal cannot tell such events from retries.

**Tests.** `TestAChangeThatGrowsTooOldInTheQueueTakesEffect`.
