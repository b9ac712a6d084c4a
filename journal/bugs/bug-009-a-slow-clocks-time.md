# Bug 9: a slow clock's time was believed after its correction

**How it showed.** A time or hold was taken from a clock an hour slow, and appended just after the clock was set right. 4 s was billed as 3,604. Found by the review of release 0.2.0.

**Cause.** A shift went by the clock of the record, which was the right one. Placing an event forgot a wall clock's known error as soon as it ended.

**Fix.** Which clock gave a time is decided once, when its event is placed (`place.go`). The journal keeps the last 64 stretches of its wall clock (`walls.go`), a hold's token names its clock, and a record names the clock of its times. `spells` is version 2, and is written at each step of the wall clock. Records of 0.2 are still shifted by its guess.

**Tests.** `TestP9ATimeFromAnEarlierSpellIsShiftedWithIt`, `TestP9ATimeReadJustBeforeTheWallClockIsSetRightKeepsItsTime`, `TestP9ATimeKeepsItsClockAcrossARestart`, and the simulation's `TestP9`.
