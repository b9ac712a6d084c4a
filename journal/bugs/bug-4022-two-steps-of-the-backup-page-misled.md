# Bug 4022: Two steps of the page on backups misled

**Found by** a model that followed the page on real processes. No release has it.

**Area.** biller

**Shows.** The check of a backup passed a copy that lacked some lines. And after the cell, the database and a delivery's state had all gone back, the last step repeated a void that the webhook already had, which so refunded it twice. `deliver list` showed `not_compared`.

**Cause.** The check was `bills --sum`, which does not count the tables of lines, and reads subtotals in place of rows. A repeated amendment is due in a later row, under that row's id, and nothing that was restored knows of the first.

**Fix.** The check is `bills --windows`, which counts every table. The last step says to correct the receiver.

**Test.** None, since only the page changed. `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` covers the count.
