# Bug 22: a clone's events were taken for landed

**Showed.** A clone of a running process restarted, and returned after the log had expired. Three saved events never landed, and no epoch stalled.

**Cause.** With nothing to compare, a name was trusted unless something showed that the run had gone on elsewhere. A restart hides that.

**Fix.** A readable event that cannot be compared is owed. Alone, that would harm an ordinary case: an original that returns late, after its image has landed a part of its run, would give up all the rest of the run. So the ledger keeps each epoch's checksum at the end of each run, and a welcome gives the first and last of those in each stretch. A copy that has all that landed of a run is then vouched for, or shown to differ. Each replica works the checksums out as it applies a landing, so entries are unchanged.

**Cost.** About 15 bytes in the checkpoint for each start that saves events, and one more decoding of a batch in which a run ends. An image from the middle of a run, restored after the log has expired, owes the events that had not landed when it was taken. Its disk is exactly that of a clone that saved fewer events, so the loss is declared although there may be none.

**Tests.** `TestP1ACloneThatHasRestartedOwesWhatTheExpiredLogCannotShow` fails without the first half, and `TestP1AnOriginalThatReturnsAfterTheLogHasExpiredOwesNothing` with only that half.

**Who found it.** The review of release 0.2.0, by a model.
