# A copy's retry of a billed event landed again after a recovery

**How it shows.** In seed 920096 of `TestP1WithADamagedSurvivor`, one copy of a journal had landed an event with a local id, which was billed. Another copy saved its retry. The recovered cell lacked the first try and had no `--bills`, and the retry landed at the recovery's watermark.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** It got a number before it was traced, and is another input of [bug 324](bug-324-retry-of-a-billed-event-that-a-recovery-lacks.md). The wait that is described there mends it, and the seed passes at commit eeefd29f.

**Test.** `TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain`, whose cases with local ids and no bills have replaced the seed.
