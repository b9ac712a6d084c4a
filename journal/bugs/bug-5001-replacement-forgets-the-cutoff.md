# Bug 5001: a second replacement forgets the cutoff

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A cell from 0.5.0 has no id prefix. Its database was replaced, then billed at the cutoff, and was replaced again. The last one billed a late meter in another row: 201 for 101.

**Cause.** The empty prefix did not count as shared, so the two earlier records stayed apart, and the stale one was preferred for its `--close-at`.

**Fix.** Databases of one cell with no prefix share their ids like any others. Their records are joined, and each follows the other's changes. The flag no longer ranks them.

**Cost.** Two running databases with no prefix can no longer close in different ways from now on. Those that already do are left alone.

**Test.** `TestBug5001DatabasesWithNoPrefixShareTheirChanges`.
