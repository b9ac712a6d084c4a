# Bug 2416: `host adopt` hung during a mass return

**Found by** a model that tested the fix of bug 2075.

**Showed.** 150 hosts returned to a small store, and three had died. Adopted one after another, the second did not end until the third began.

**Cause.** Batches that waited for the watermark filled the leader's queue. They made way only for hosts that held the oldest window. An adoption that had passed that window was refused, while the next adoption, which the window did wait for, had yet to start.

**Fix.** They also make way for any session that the horizon lets through because a holder may be waiting behind it: an adoption, a recovery, or a journal that ships another's epoch.

**Cost.** A host that made way sends one block again.

**Test.** `TestBug2416BatchesThatWaitNeverKeepOutAnAdoption`.

**On real processes.** With 150 hosts on four busy cores, the three adoptions took 36, 10 and 10 s. The adopter's connections timed out while the cores were overloaded, and it connected again. But the store then filled for good, which is [bug 3861](bug-3861-an-adoption-filled-a-small-store.md).

**Open.** Since that fix, an adoption waits again if the return cannot fit behind it. Adoptions one after another then cannot end, in any order, while retention frees only the start of the log. The rescuer runs eight at once.

Only [a log that can lose its middle](../2410-room-for-a-return.md) would end that. `host adopt` used to wait in silence, and now names the host to adopt beside it (`TestBug2416AnAdoptionNamesTheHostThatItWaitsFor`).
