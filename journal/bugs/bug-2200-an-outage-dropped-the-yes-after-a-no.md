# Bug 2200: an outage dropped the yes after a no

**Found by.** The model that fixed bug 2009, by reading.

**Showed.** If `alive` said no once while the agent was away, the rest of the outage was free.

**Cause.** The clients kept only the last yes of a row, which can be many leases after the no.

**Fix.** They keep the first yes after a no too, as Go's tracker does.

**Cost.** None.

**Tests.** One in each client's tests of its outbox. Both had expected that yes to be dropped.

**Area.** trackers
