# A pause delayed an election by over 45 s

**How it showed.** After a pause of 30 s, the only replica that could lead did not campaign.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** Timers lengthen with the round trip to the peers. Messages that had waited out the pause made that seem 30 s, and a timer that was set then was never shortened.

**Fix and cost.** Each tick limits the timers by the round trip as it now stands. No cost is known.

**Tests.** `TestAPauseDelaysNoLaterCampaign`, which fails without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
