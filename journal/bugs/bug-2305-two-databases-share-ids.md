# Bug 2305: a second billing database's rows were dropped as repeats

**Found by** a model that read release 0.4.0.

**Showed.** Two databases billed one tenant in one window, to one receiver.

**Cause.** Ids do not name the database.

**Fix.** Stripe and Kafka stop by name, and `--id-prefix` keeps the ids apart. **Open for a webhook with no prefix:** [entry 633](../633-two-databases-and-one-receiver.md) says why no default is safe.

**Cost.** A new delivery to Kafka waits while another's place is ahead of its database.

**Test.** `TestAnotherDatabasesEventIsNotTakenForThisOnes`, `TestASecondDatabaseNeedsAPrefixForATopicAndCannotChangeIt`. `TestTwoDatabasesRowsReachOneWebhookWithNoPrefix` is expected to fail.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md): ids follow the cells. Two databases whose cells had hosts below level 3 still need `--id-prefix`. See `TestBug2305IDsFollowTheCells`.

Markers carry the prefix too: see [entry 1362](../1362-delivery-after-a-setback.md), and `TestTwoDatabasesRowsAndMarkersReachOneWebhookWithNoFlag`.
