# Bug 5300: a refused `cell upgrade` raised the level

**Area.** store

**Found by** a model that read the command for a cell of 0.6.0 that is still at level 2.

**Showed.** With the old replicas still running, the new `cell upgrade` said that the cell stays at level 3. It had just taken it there, for good.

**Cause.** The command asked the leader first, and named the old replicas only if the answer was too low. An old leader raises its cell to the highest level that it knows.

**Fix.** The command looks at the replicas first.

**Cost.** One more request.

**Test.** `TestBug5300ACellOfTheLastReleaseAtLevel2GoesStraightToLevel4`.
