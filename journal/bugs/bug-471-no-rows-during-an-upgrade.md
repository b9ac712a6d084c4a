# Bug 471: `bills` printed no rows for a closed window during an upgrade (fixed)

**Showed.** In an upgrade from release 0.1 under load, `bills --windows` listed a window of 2,093 events as closed. The next `bills --from --to` exited 0 with none of its 197 rows. It ran in the three seconds in which the new biller upgraded the PostgreSQL database. The rows were whole afterwards.

**Found by** the promise check, with seed 81300, once. It has not been repeated.

**Likely cause,** by reading the record only. The reader's snapshot is from before the upgrade, and it reads a table that the upgrade has since made or rewritten. PostgreSQL shows such a table to an older snapshot as empty.

**Not fixed,** and no fix was tried. A reader could lock the tables before it takes its snapshot, or check afterwards that the format is still the one that it began with.

**Test.** None yet.

## Fixed in 0.4.0

The cause was as guessed. The reader takes its snapshot, waits for the upgrade's lock on `biller`, and then sees the old version beside the new, empty `sheets`. A reader of an earlier format now reads the version again after each transaction, and exits 1 if it has changed. `TestP9AListingThatAnUpgradeOvertakesFails` holds an upgrade open until the reader waits. Without the fix its listing ends with no error.
