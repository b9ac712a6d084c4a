# Bug 517: a lost boot with a slow clock was placed over the boot before it

**Showed.** A cut-off host ran for a while, booted with a slow clock, and rebooted again before it reached the cell. The middle boot's events landed among those of the first, and time went unbilled.

**Cause.** With nothing to date that boot, the journal put it at the floor. The floor stands still while a host is cut off.

**Fix.** The boot goes as late as fits, and `leastShift` is gone. That alone left a second way in: the next boot's error was tried first, and "fitted" if it cleared the same stale floor. So the last sign of life before the boot now counts as a floor, if a checked clock gave it.

**Left.** If an unchecked clock gave that sign of life, the two boots are still estimated one after the other, newest first. Tracked events of both are marked as guessed if they are shifted.

**Test.** `TestP9ALostSlowBootIsPlacedAfterALongBootWithARightClock` has both ways in.
