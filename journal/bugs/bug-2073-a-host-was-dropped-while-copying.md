# Bug 2073: a returning host was dropped while it copied its backlog

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host with `--ack landed` returned with 180,000 events, and landed none. Each dropped epoch left a copy, so the journal took up to ten times `--max-bytes`.

**Cause.** The host was silent during each step of the copy, and the copy ignored the budget.

**Fix.** The host is heard while it works, as in [bug 2072](bug-2072-a-slow-disk-was-dropped-for-ever.md).

**Still open.** The one copy can take the journal to twice `--max-bytes`.

**What failed.** If the budget had no room for the copy, landed segments made way, and then the new epoch borrowed the old files. But after a recovery, that seems to have dropped segments which the epoch was to carry. The host then owed more events, under a second stalled epoch. `TestEventsThatNeitherArchiveNorHostHasStallTheCellUntilDeclaredLost` failed in both runs of CI with that change, so it was undone. A disk that is really full takes the same path, which has not been tried. Borrowing without making way first may work.

**Test.** `TestANewEpochCarriesABacklogWithinTheBudget` expects the failure.
