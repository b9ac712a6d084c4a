# Bug 4080: a backup's role could not dump an upgraded database

**Area.** biller

**Found by** a model that upgraded a database of 0.5.0 on real processes, and ran `pg_dump` before and after.

**Showed.** A role with `SELECT` on all of 0.5.0's tables then got `permission denied for table passing_pages_0`, so daily backups would have stopped. The upgrade shared the new tables, but not their partitions, and `pg_dump` locks and reads each of those by itself.

**Fix.** The upgrade shares the partitions too.

**Test.** `TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade`.
