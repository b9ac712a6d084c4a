# A recovery kept a damaged entry that it then had to apply

**How it showed.** In seed 920179 of `TestP1WithADamagedSurvivor`, entry 7 of the only survivor was damaged. `cell recover` kept all 17 entries. After its restart the replica met the damage again, and had no leader 40 s later.

**Found by** fresh seeds of the simulation. A model read its story.

**Cause.** The recovery judged damage by the state in memory, which had applied that entry and no longer awaited it. But the new life started from the checkpoint on the disk, which was from before it.

**Fix and cost.** The recovery first saves the applied state as a checkpoint, whether or not it knows of damage. If the disk has no room for that, it goes on as before.

**Test.** `TestASurvivorLeadsThoughItsLastCheckpointIsBeforeDamageThatNobodyAwaits` fails without the fix.

**The seed** then got a leader, and failed another check: the simulation allowed no expiry where retention is unlimited. The check was wrong. The entry was awaited when it was damaged, but by the time of the recovery the registered reader had passed it and its windows were sealed. So the log expires up to there, as documented, and with it the manifest of an earlier window. The checker now works those conditions out from its own history, and lets only such a window expire. It still allows no expired cursor. `TestTheSeedOfASurvivorThatKeepsItsDamage` runs the seed, and `TestTheCheckerLetsAWindowExpireOnlyBehindDamageThatNothingAwaited` breaks each condition.
