# A recovery keeps a damaged entry that it must then apply

**How it shows.** In seed 920179 of `TestP1WithADamagedSurvivor`, entry 7 of the only survivor is damaged, and it knows that. `cell recover` keeps all 17 entries. After its restart it has applied 2, meets the damage again, and has no leader 40 s later. No wrong answer was seen.

**Found by** fresh seeds of the simulation. A model read its story.

**Cause.** Not established. The recovery did not end the log before the damage. `rewindTo` passes over damage that has been applied and is no longer awaited, though the restart may begin from a checkpoint before it. That is the first thing to check.

**Why it is open.** It was found too late to test a fix, and none was tried. Nor was a second `cell recover`. The seed fails with and without the fix of bug 341.

**Test.** `TestSeedsOfADamagedSurvivorThatShowKnownBugs`, marked as a known bug.
