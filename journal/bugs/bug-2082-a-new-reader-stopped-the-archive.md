# Bug 2082: a new reader stopped the archive's checkpoints

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A reader registered at the start of the log. The archiver copied the cell's whole history again, saved no checkpoint meanwhile, and filled its volume. A dead reader filled it too.

**Cause.** A checkpoint waited for all the log that any reader needed.

**Fix.** The archiver goes back only for its own windows. What it has for other readers it keeps [while there is room](../650-log-that-the-archive-may-give-up.md).

**Cost.** A restored cell cannot serve a reader that is further behind than the archive's log. `verify` and the restore say so.

**Test.** `TestBug2082AReaderNeitherBringsBackOldLogNorFillsTheArchive`.
