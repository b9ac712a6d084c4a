# Bug 2309: two new deliveries sent the same ids to one topic

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** The second started before the first had sent a row, and neither stopped.

**Cause.** The check of bug 2305 found no place, or a cursor that fits any database.

**Fix.** A new delivery commits a place at once. Another goes on only if that place has passed rows that its own database has. The first place is only a claim, and the delivery looks for others again before it sends a row.

**Cost.** A new `transactional-id` for the same database may need `--start-over`. Two that start together may both stop, until one has a prefix.

**Test.** `TestASecondDatabaseNeedsAPrefixThoughTheFirstHasSentNothing`, `TestASecondDatabaseNeedsAPrefixThoughBothDeliveriesStartTogether`.

**What failed.** The first fix looked only before it committed. Two deliveries that started together both ran in 2 of 5 tries.
