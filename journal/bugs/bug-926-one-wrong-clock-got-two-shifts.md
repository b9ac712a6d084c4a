# Bug 926: one wrong clock got two shifts

Within one boot, an unchecked clock was an hour fast, then 4.9 s slow, then an hour fast again, and then right. Two stamps of the fast clock that were 0.4 s apart were billed 5.3 s apart. Seed 875027 of `TestBoots` found it.

A clock within `--max-skew` keeps its readings, and a wrong clock is shifted onto the clock that follows it, so that the time across the step is exact. The fast clock's first spell therefore went by the slow clock, and its second spell by the right clock. A spell whose clock comes back later in the boot now goes by that later spell. The slow clock's own stamps still keep their error, which is within the skew.

`TestP9AWrongClockThatReturnsIsShiftedAlikeBothTimes` bills 20 s as 24 s without the fix.
