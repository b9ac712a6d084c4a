# Bug 5000: a replacement takes a trial database's ids

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A `--second-db` had tried the cutoff under ids of its own. The first database was lost and replaced, and got the second's prefix. A receiver that charges each id once had 200 for 100. The right `--id-prefix` was refused.

**Cause.** `Begin` guessed which database was meant, by `--close-at` and then by which had closed the most.

**Fix.** It goes by `--id-prefix`, and otherwise only by the cells and, for `--from`, by where each database ended. If those leave several series of ids, it lists them and asks for `--id-prefix`, which `--from` now takes too.

**Cost.** Cells never forget a database, so after one trial with `--second-db` every replacement needs `--id-prefix`.

**Rejected.** Leaving out the databases that are running. That is a guess from timing.

**Test.** `TestBug5000ANewDatabaseDoesNotGuessWhoseIDsItTakes`.
