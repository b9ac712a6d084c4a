# Bug 5129: power returned without one host, and every tenant waited for a person

**Area.** store

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Every machine lost power, and all came back but one host with grants. Another host's tenant had no new row 60 s later. `status` said to correct the replicas' clocks, which were right. The cutoff stood still in the same way.

**Cause.** No machine had carried the time, so it was proven only once every host agreed. Until then [the frontier and the cutoff passed nobody](bug-016-frontier-by-an-unproven-clock.md), since the absent host might have the only right clock.

**Fix.** They pass it, but only up to a time that has surely come. That is the highest time that the log had made final, carried on by the replica's boot-time clock. No wall clock can raise it. Followers keep it too, so an election loses none of it. `status` now says to bring the host back.

**Cost.** Bills are late by as long as the replicas were down, until the host returns or `cell accept-clocks`. A cell below level 3 has no cutoff to start from, and can be a window later still.

**Rejected.** To go by the clocks after some wait, as for [a missing replica](bug-3021-power-returns-without-a-replica.md). Windows could then close early while a host in the minimum has the right time. That entry rejected the present rule as the cell's clock, since it would trail for good. Here it only limits who is passed, and ends with the proof.

**Tests.** `TestBug5129BillsGoOnWithoutAHostByAnUnprovenTimeAndAreNeverEarly` is seeded. Two older tests asked for the stall, with clocks that were right. They now set the clocks an hour fast, hold the frontier and the cutoff to the true time, and catch two planted bugs. The simulation holds both to the true time too.
