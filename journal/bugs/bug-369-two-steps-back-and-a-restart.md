# Bug 369: two small steps back and a restart put a held wake before its hibernate

**Showed.** A step back of 1 s, a hibernate, a second step, a hold, a restart of the agent, and the held wake. A run of 18 s was billed as 2.5. It is what the fixes of bugs 253 and 322 left.

**Found by** a tester.

**Cause.** The two steps count as one. A start works out when each event since then was read, and did so by the present clock. The hibernate so seemed a second later than it was, and to have overtaken the hold.

**Fix.** When a step joins another, the clock between them and its last event are synced with the spells. A start reads each event by its own clock.

**Cost.** One write of the spells for each such step. They have a new JSON field, so their version stays. The run loses the two steps, as it does with no restart.

**Test.** `TestP9AStartKnowsWhichOfTwoStepsBackAnEventFollowed`.
