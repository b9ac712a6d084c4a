# Bug 256: a wrong clock is forgotten after a failed sync (open)

**Shows.** In seed 2217 of `TestP9`, a sync fails, the wall clock steps back an hour, and a daemon reads it. The clock is set right and the agent restarts. The daemon's event is then billed an hour early.

**Found by** fresh seeds of the simulation.

**Cause.** The journal saw the wrong clock, but once it has failed, `noteWall` does not write the file of spells. The next process takes the time for a true, late one.

**Why it is open.** No fix was tried. That file must keep the spells that the next start may need, so a fix has to write the wall clock's readings alone, to a disk that has just failed.

**Test.** `TestP9AWrongClockThatIsSeenAfterAFailedSyncIsKnownAfterARestart`. Without the failed sync, the event is billed rightly. The simulation has no excuse for this, so a seed can fail on it.
