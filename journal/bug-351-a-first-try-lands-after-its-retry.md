# After a recovery, a first try lands after another copy has landed its retry

**How it shows.** In seed 920672 of `TestP1WithADamagedSurvivor`, a host has many copies of its journal, and the cell is recovered. One copy lands a retry, with its id and true time, as seq 62 of epoch 4. Another, which has the first try as seq 42 of epoch 5, goes on under a new epoch and lands that too.

**Found by** fresh seeds of the simulation. A model read its story.

**Cause.** Not established. The second copy's reading of the host's ids, or else the leader's comparison of its batch, should have left the event out.

**Why it is open.** It was found too late to test a fix, and none was tried. The seed fails with and without the fix of bug 341.

**Test.** None shows it now. The seed fails at commit 86e71e8. From ad8c9bf on it takes another course before the recovery and passes, which is no sign of a fix.
