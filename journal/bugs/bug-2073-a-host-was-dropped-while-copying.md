# Bug 2073: a returning host was dropped while it copied its backlog

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host with `--ack landed` returned with 180,000 events, and landed none. Each dropped epoch left a copy, so the journal took up to ten times `--max-bytes`.

**Cause.** The host was silent during each step of the copy, and the copy ignored the budget.

**Fix.** The host is heard while it works, as in [bug 2072](bug-2072-a-slow-disk-was-dropped-for-ever.md).

If the budget has no room for the copy, segments that the cell has make way. Failing that, the new epoch borrows the old files, as it does on a full disk.

**What failed.** The first try deleted segments that a recovered cell lacked, and was undone. That was [bug 2366](bug-2366-a-full-disk-deleted-what-a-recovered-cell-lacked.md), which a full disk showed too.

**Cost.** Borrowed events are encoded again as they ship.

**Test.** `TestANewEpochCarriesABacklogWithinTheBudget`.
