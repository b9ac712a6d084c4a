# Bug 5003: a database that follows another with fewer cells bills late meters again

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A new database went on with `--from` and one of two cells, under another `--close-at`. Both billed the same 100 tokens.

**Cause.** It had ids of its own, and so applied its flag to all past time. The two then disagreed on the window in which earlier events were due.

**Fix.** A database that follows another takes that one's changes, whatever its ids, and then makes its own. One that would follow two whose last windows closed in different ways is refused.

**Cost.** Its own flag takes effect from the first window that could not have closed yet, and not from `--from`.

**Test.** `TestBug5003ADatabaseThatFollowsAnotherWithFewerCellsGoesByItsChanges`, `TestBug5003NoDatabaseFollowsTwoThatClosedInDifferentWays`.
