# Bug 2205: meters that aged in the queue were lost

**Found by.** A model that read the manual's limits as faults.

**Showed.** After an outage longer than `--max-late`, each queued change lost its meters.

**Cause.** The journal refused every time that old, although it may still have all the ids since then.

**Fix.** A change that was in time when it was queued is sent again with word of that. The journal saves it if it has forgotten no id of that age, and its epoch is older than the change. The clients say how long a change has waited.

**Cost.** None.

**What is left.** Otherwise the meters are still refused, with an error.

**Tests.** `TestBug2205…` in `internal/agent/hosted`. `TestAChangeThatGrowsTooOldInTheQueueTakesEffect` now wants the meters.
