# Bug 2288: a restore with a newer `closed_tenants` was accepted

**Found by** a model that swapped each table between two backups.

**Showed.** Under `--by-tenant`, the biller took windows for closed whose rows it lacked, and billed 100 of 1,000 tokens.

**Cause.** That table keeps its number of rows, and was refused only if it was behind the others.

**Fix.** Table `row_counts` also has the sum of its times, from the first early close under this release on.

**Cost.** One more statement in each commit of early rows.

**Not covered.** Other tables are still accepted with more rows than were counted. No such mix changed the tester's total.

**Test.** `TestBug2288ARestoreWithLaterProgressOfItsTenantsIsRefused`.
