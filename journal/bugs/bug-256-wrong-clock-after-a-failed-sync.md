# Bug 256: a wrong clock was forgotten after a failed sync

**Showed.** In seed 2217 of `TestP9`, a sync failed, the wall clock stepped back an hour, and a daemon read it. The clock was set right and the agent restarted. The daemon's event was then billed an hour early.

**Found by** fresh seeds of the simulation.

**Cause.** The journal saw the wrong clock, but once it had failed, `noteWall` did not write the file of spells. That file must keep spells which the failed process is done with, as the next start may find records that this one cannot see. The next process took the time for a true, late one.

**Fix.** A failed journal reads the file back, replaces only what the wall clock has shown, and writes that. If syncs still fail, it goes to the spare file of [bug 257](bug-257-spell-lost-to-a-full-disk.md), where the next process finds it unless the machine has lost power.

**Cost.** One write for each step of the clock. A disk that takes no write at all still records nothing.

**Tests.** `TestP9AWrongClockThatIsSeenAfterAFailedSyncIsKnownAfterARestart`, also with syncs that go on failing, and `TestP9AClockThatIsNotedAfterAFailedSyncLeavesTheSpellsAsTheyWere`.
