# Bug 2580: an agent that died just after replacing its lock file never started again

**Found by** CI, in one run of `TestP1WhatIsDeletedUnderARunningAgentIsSavedAgain`. The test was right.

**Showed.** The lock file was deleted under a running agent, which made another, and was then killed. Every later start exited with "has lost its witnesses", and the watermark waited.

**Cause.** A witness is named after the lock file. The agent wrote the state that names the new lock, and only then began the new witness. Since [bug 2352](bug-2352-a-container-had-no-witness.md), a state with no witness does not open. And if the witness could not be made, as with no descriptor, it was never tried again, so a backup that was later restored in place went unnoticed.

**Fix.** The witness comes first. Until both are written, each round of upkeep tries again.

**Elsewhere.** Only two other steps give a state a new lock. The first start of a copy saves that it is a copy in the same write, and a copy needs no witness. Nor does the copy that `host adopt --out-of-use` makes.

**Cost.** None.

**Test.** `TestBug2580AJournalThatDiesWhileItReplacesItsLockOpens` tries every crash point. `TestBug2580ANewLocksWitnessIsTriedAgain`.
