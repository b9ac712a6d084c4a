# Bug 329: one damaged bit left a wrong clock's events uncorrected

**Showed.** In seed 9500096 of `TestP10`, a host stamped by an unchecked clock, a sync failed, a bit of `spells` flipped and the power went. An event was billed an hour early.

**Found by** fresh seeds of the simulation.

**Cause.** That file was the only record of which clock gave a stamp, and a start went on without it if it was damaged. A fast clock's events were then shifted by a guess, and a slow one's not at all.

**Fix.** The file `spare`, which was there for a full disk and otherwise empty, keeps a copy. A start rewrites whichever is damaged from the other. No format changed.

**Cost.** Each write of the spells has two more syncs. They are written at a boot, a step of the clock and a shift.

**Limit.** If both files are damaged between two starts, it is as before.

**Test.** `TestP9ADamagedFileOfSpellsLeavesNoEventUncorrected`. The seed passes too, but the added writes change its schedule. Three tests that delete or replace `spells` now delete `spare` as well.
