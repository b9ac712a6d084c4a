# Bug 2309: two new deliveries sent the same ids to one topic

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** The second started before the first had sent a row, and neither stopped.

**Cause.** The check of bug 2305 found no place, or a cursor that fits any database.

**Fix.** A new delivery commits a place at once. Another goes on only if that place has passed rows that its own database has. Two that first start within the same moment can still miss each other.

**Cost.** A new `transactional-id` for the same database may need `--start-over`.

**Test.** `TestASecondDatabaseNeedsAPrefixThoughTheFirstHasSentNothing`.

**Still open.** Two deliveries whose first starts coincide both ran in 2 of 5 tries, since each looks for the other before it commits its own place. It should look again afterwards.
