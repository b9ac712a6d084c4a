# Bug 255: a copy took a slow clock for right

**Showed.** Seeds 3772 and 5257 of `TestP9` billed a caller's time an hour early. The same mistake moves a right clock's stamps back by an hour.

**Found by** fresh seeds of the simulation.

**Cause.** A copy of a journal shifts a lost boot as far as another copy has (bug 154). If the event that it read was billed where its append had put it, it concluded that there had been no shift. But an append puts a slow clock's stamp at the floor, and so does a shift that would begin just below the floor. The second copy then took the slow clock for right, and dated the boot's other clocks, and earlier boots, from it.

**Fix.** If the append had to raise the stamp by more than a sound clock can be below the floor, the shift is always the distance to where it landed.

**Cost.** None. No format or message changed.

**Test.** `TestP9ASlowStampThatACopyShiftedToTheFloorIsNotTakenForRight` fails without the fix. Both seeds pass with it.
