# Bug 5029: an agent went back a release and doubled its meters

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** On a cell at level 2, an agent of 0.6.0 saved 500 units with ids, and went back to 0.5.0. Its daemon gave the history again, and 1,000 were billed.

**Cause.** 0.6.0 saved a named change under an id that 0.5.0 does not look for. It still wrote state version 4 below level 3, so that 0.5.0 would open the journal.

**Fix.** The state has version 5 at every level, from the journal's first opening, and 0.5.0 refuses that. At level 4 it has version 6, which 0.6.0 refuses. The upgrade tests now take an agent back to 0.6.0 under a tracker's load, and give it the history again.

**Cost.** An agent cannot go back two releases.

**Test.** `TestBug5029NoReleaseOpensAJournalThatItWouldMisread`.
