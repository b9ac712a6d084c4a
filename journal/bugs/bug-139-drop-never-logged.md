# `dropped a cell` could go unlogged

**How it showed.** An operator waits for that line before shutting the cell down. It never came if the commit's reply was lost, or the biller was killed just after.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** Only a biller that heard its own commit succeed logged it.

**Fix and cost.** Every biller logs it once, when it sees that a cell has been dropped, or starts with `--drop-cell` for one that has.

**Tests.** `TestADropIsLoggedEvenIfItsCommitIsNotHeardOf`.
