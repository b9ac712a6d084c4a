# Bug 5207: the databases of two old cells give the same ids

**Area.** biller

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** Two databases each bill a cell that had hosts below level 3. Their rows for one tenant and window have the same id, so one webhook drops the second. This was reasoned, and not run on real processes.

**Cause.** Such a cell may have been billed with no prefix by a database that it never recorded, so its next database gets none either. This is what bug 2305 left.

**Open.** No fix was built. A prefix would give new ids to rows that a receiver may already have charged. `deliver --id-prefix` keeps the two apart.

**Test.** `TestBug5207TheDatabasesOfTwoOldCellsHaveDifferentIDs` is expected to fail.
