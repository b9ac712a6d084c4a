# Bug 5207: the databases of two old cells give the same ids

**Area.** biller

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** Two databases each bill a cell that had hosts below level 3. Their rows for one tenant and window have the same id, so one webhook drops the second. This was reasoned, and not run on real processes.

**Cause.** Such a cell may have been billed with no prefix by a database that it never recorded, so its next database gets none either. This is what bug 2305 left.

**Open,** since two histories leave the same evidence. In one, a database with no prefix is the only one that feeds a webhook, which has charged its rows. In the other, it is the second. Its cells, its bills and its delivery's state are the same in both, and a webhook answers 2xx to a repeat. A prefix is right in the second history, and charges rows twice in the first. [633](../633-two-databases-and-one-receiver.md) has the rules that were weighed. `deliver --id-prefix` keeps the two apart.

**Considered.** A prefix from the first window after `cell upgrade` would be safe only if no restore, recovery or added cell could move that window. A recovery from an older survivor does move it.

**Test.** `TestBug5207TheDatabasesOfTwoOldCellsHaveDifferentIDs` is expected to fail.
