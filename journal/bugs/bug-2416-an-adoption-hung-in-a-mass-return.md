# Bug 2416: `host adopt` hung during a mass return

**Found by** a model that tested the fix of bug 2075.

**Showed.** 150 hosts returned to a small store, and three had died. Adopted one after another, the second did not end until the third began.

**Cause.** Batches that waited for the watermark filled the leader's queue. They made way only for hosts that held the oldest window. An adoption that had passed that window was refused, while the next adoption, which the window did wait for, had yet to start.

**Fix.** They also make way for any session that the horizon lets through because a holder may be waiting behind it: an adoption, a recovery, or a journal that ships another's epoch.

**Cost.** A host that made way sends one block again.

**Test.** `TestBug2416BatchesThatWaitNeverKeepOutAnAdoption`.

**Not confirmed on real processes.** The tester's script failed in all three runs after the fix, on four overloaded cores. In the two whose logs were read, the adopter's connections timed out, and none was refused for a full queue. It has yet to be run on a quiet machine.

A second attempt on four busy cores could not tell the builds apart. With 90 hosts, the script passed once both before and after the fix. With 150, it failed once on each, and the adopter's connections timed out on both.

**Why the rest has no test.** The adopter's connections timed out only with 150 hosts on overloaded cores. That depends on the machine's load, so a test would be slow, and would fail only now and then.
