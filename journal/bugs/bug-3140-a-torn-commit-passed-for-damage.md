# Bug 3140: a torn commit of several records passed for damage

**Found by** seeds 47 and 117 of the shipper's `TestP1P2P5ThroughCrashesCutsAndClockSteps`, once an unrelated change had moved their crashes.

**Showed.** After a power cut, the journal took an unconfirmed commit for damage. Its epoch stalled until a loss was declared. Nothing was lost.

**Cause.** Each record of a commit had a write of its own, so two writes could share a sector. The simulated disk kept the second and not the first. That left zeros that were not a whole sector, which is the shape of damage. A page cache is unlikely to do that, but nothing promises it.

**Fix.** A commit writes each sector once.

**Test.** `TestBug3140ATornCommitOfSeveralRecordsIsNotDamage`.
