# A restart of the agent ended a sandbox that was running

**How it showed.** A host booted with a wrong clock, learnt the time, and saved a renew. After a failed sync and a restart, that sandbox had `ended`.

**Found by.** The simulation, once a change to the replicas had altered its schedules.

**Cause.** The mark was from before the boot's first checked time, so the replay did not know when the boot began. It took all times up to the last boot's estimated end for that boot's.

**Fix and cost.** It then takes the boot's beginning from its corrected spell. No cost is known.

**Tests.** Seed 199 of `TestP10` failed without the fix. There is no test that is free of the schedule.
