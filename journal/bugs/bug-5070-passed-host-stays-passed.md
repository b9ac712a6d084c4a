# Bug 5070: a host whose holds overlap stays passed for good

**Area.** store

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** After one restart of 4 s, a host that always had some hold open was passed in every later window, though all its events had landed.

**Cause.** A passed host stayed passed until it was healthy. The cutoff follows the other hosts, so a bound that trails steadily never reached it.

**Fix.** A passed host with no backlog is awaited again if its cause is a hold, its clock or the store.

**Cost.** The cutoff stands still until that host's bound reaches it, which takes as long as the hold.

**Rejected.** Judging a passed host wholly afresh. A returning backlog then holds the cutoff.

**Test.** `TestBug5070OnceFaultsEndTheCutoffPassesNobody`, which draws holds, slow clocks, absences and elections from seeds.
