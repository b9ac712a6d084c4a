# Bug 3646: a further size of 0 passed for a resize

**Showed.** As [bug 3643](bug-3643-an-empty-set-passed-for-a-resize.md), where the racing renew was the first to give `sizes: {"gpu": 0}`.

**Cause.** The rules compared sets by their numbers, and that set is not the empty one.

**Fix.** The judge has the table of sets, and leaves out sizes of 0 for an adopt of level 3. It reads the table only once a dropped copy and a changed term have been found. Leaving such sizes out when a set is numbered would have changed the lines of every bill that has one.

**Test.** `TestP9WorkedExamples` has three such cases.
