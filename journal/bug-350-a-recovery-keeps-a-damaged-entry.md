# A recovery kept a damaged entry that it then had to apply

**How it showed.** In seed 920179 of `TestP1WithADamagedSurvivor`, entry 7 of the only survivor was damaged. `cell recover` kept all 17 entries. After its restart the replica met the damage again, and had no leader 40 s later.

**Found by** fresh seeds of the simulation. A model read its story.

**Cause.** The recovery judged damage by the state in memory, which had applied that entry and no longer awaited it. But the new life started from the checkpoint on the disk, which was from before it.

**Fix and cost.** The recovery first saves the applied state as a checkpoint, whether or not it knows of damage. If the disk has no room for that, it goes on as before.

**Test.** `TestASurvivorLeadsThoughItsLastCheckpointIsBeforeDamageThatNobodyAwaits` fails without the fix.

**The seed** now gets a leader, and then fails another check. Its entry was awaited when it was damaged, and had been passed by the time of the recovery, so the log expires up to there, as documented. The simulation allows no expiry where retention is unlimited. With that one check taken out, the seed passes. The check has been left as it is.
