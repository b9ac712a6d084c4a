# A backup mixed with a log passed once another client had opened it

**How it showed.** A backup was copied over a killed biller's file, and a SQLite client opened and closed that. `tally` and `bills` then took a database that lacked rows.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** The client emptied the log into the file. The only evidence had been that the two headers disagreed.

**Fix and cost.** Table `biller_trace` has eight rows, each on its own page. A log's commits write only one, with their range. In a mixture the one before it is the backup's, so the ranges do not meet. It costs one more page in each SQLite commit. It can miss a mixture if readers kept one log going through eight checkpoints that were each complete.

**Tests.** `TestAMixtureIsRefusedAfterAnotherClientHasEmptiedItsLog`, with a backup of every age.
