# Bug 333: a follower of a new database charged twice

**Showed.** After a recovery, the database was lost and built again from the cell. A follower charged 100 events twice.

**Found by** a tester, a model, in the fix of bug 290.

**Cause.** A database that had never been rebased refused no number, though it cannot know what it replaced.

**Fix.** Its beginning counts as such a change, so a number below all its rows is refused.

**Cost.** A follower also starts again after the restore of a backup that had no row.

**Test.** `TestP9AFollowerIsToldOfANewDatabase` fails without the fix. The tester's script passes. Nothing else was tried.
