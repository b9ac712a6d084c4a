# Bug 2412: a recovery with the database that had dropped the cell billed events twice

**Found by.** A model that tested this release's candidate from outside.

**Showed.** A dropped cell had a database of its own, and was recovered with the fleet's as `--bills`, since that had closed the most. Its own database then billed 200 of 100.

**Cause.** The fleet's database went on closing windows without the cell. Its record so said that those were closed with none of the cell's events, and hosts moved the events to open windows.

**Fix.** The record ends where the cell was dropped. It is refused if the survivor knows of another database that has billed the cell since.

**Cost.** None.

**Test.** `TestBug2412TheDatabaseThatDroppedACellSaysNothingOfItsLaterEvents`.
