# Bug 5445: a recovery refuses a whole database as its bills

**Area.** store

**Found by** a model that recovered real cells. Release 0.6.0 has it too.

**Showed.** The survivor had died before the cell's first event. `cell recover --bills` said that the biller's record begins after the survivor's watermark, which left only the riskier steps without the bills.

**Cause.** The record begins at the first window that the database closed, even if no earlier window had an event.

**Fix.** None has been tried. `DB.LeftOutBefore` knows whether anything earlier was left out. But hosts search the log from the record's start, so that start must not simply be moved back to zero.

**Test.** `TestBug5445TheRecordOfADatabaseThatHasLeftNothingOutReachesBackToAnySurvivor`, which is expected to fail.
