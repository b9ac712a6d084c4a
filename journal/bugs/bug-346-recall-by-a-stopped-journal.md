# Bug 346: a retry whose sync failed landed twice, if the stopped journal recalled its first try

**Showed.** `TestP10` failed P1 with seed 9600004, at commit 4619dc6. An event landed from one copy of a journal. Its retry went to another copy, whose sync failed. That one reconnected and read the host's ids, and after a restart it landed the retry too. The seed's rollback, adoption and bit flips are not needed, and it is not bug 276.

**Found by** the simulation, and traced by a model.

**Cause.** A journal that has stopped forgets the ids of the commit that failed, but goes on shipping and recalling. Its recall so found no repeat, and stored in `recalled` that those landed events had been read. The next start found the record whole, and never compared it with them.

**Fix.** A stopped journal no longer stores how far its recalls reach, so the next start reads those events again. If it has to store a loss of ids, it stores that it has recalled nothing.

**Cost.** After a failed sync, a start reads again what the stopped process had read. No format changed.

**Test.** `TestP1ARetryWhoseSyncFailedLandsOnceThoughTheStoppedJournalRecalledItsFirstTry`: three of its four cases failed without the fix. No test has a stopped journal lose ids.
