# Bug 1120: a simulated stop outlasts the calm

Fixed in the simulation. The product behaved as documented.

**Shows.** Seed 511016 of `TestP11SparesHealthyHosts` ended with no leader.

**Cause.** All replicas were paused at 26.9 s, until about 35.8 s. Replica a was signalled to stop at 30.2 s, and the simulation put that step off to the pause's end. The calm at 31.5 s ended the pause for new steps, but not for steps that had already been put off. So replica a served, the crawl killed the leader at 34.2 s, and replica a stopped at 35.8 s. The seed has no witness, so the restarted replica could not know that its disk was current, and waited for the dead leader. That is the documented stall of three replicas.

**Fix.** A crawl first waits until each signalled replica has restarted and serves, within the usual patience and with no operator. Seeds with no such stop run as before.

**Not chosen.** A calm could release the steps that were put off. That would change the course of most seeds with a pause, including those that tests name.

**Test.** `TestACrawlWaitsForAStopThatOutlastsTheCalm`.
