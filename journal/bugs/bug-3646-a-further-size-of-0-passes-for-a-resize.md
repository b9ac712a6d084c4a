# Bug 3646: a further size of 0 passes for a resize

**Showed.** As [bug 3643](bug-3643-an-empty-set-passed-for-a-resize.md), where the racing renew is the first to give `sizes: {"gpu": 0}`.

**Cause.** The rules compare sets by their numbers, and that set is not the empty one.

**Why it stayed open.** The judge needs the table of sets, in each place that makes one. It should then leave out sizes of 0, for an adopt of level 3.

**Test.** `TestBug3646AFurtherSizeOfZeroIsNoResize`.
