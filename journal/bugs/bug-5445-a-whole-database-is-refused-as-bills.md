# Bug 5445: a recovery refuses a whole database as its bills

**Area.** store

**Found by** a model that recovered real cells. Release 0.6.0 has it too.

**Showed.** The survivor had died before the cell's first event. `cell recover --bills` said that the biller's record begins after the survivor's watermark, which left only the riskier steps without the bills.

**Cause.** The record begins at the first window that the database closed, even if no earlier window had an event.

**Fix.** The record says whether it is whole: it begins with the database's first window and nothing was left out, or it begins where the cell was added. The cell is then told that it has no start. The start that the biller itself uses has not moved.

**Cost.** None. A database that has replaced another is still refused by so early a survivor, since a recovery may have lost what the other billed.

**Test.** `TestBug5445TheRecordOfADatabaseThatHasLeftNothingOutReachesBackToAnySurvivor`, and `TestBug5445ASurvivorFromBeforeTheFirstEventTakesTheBills` on real processes.
