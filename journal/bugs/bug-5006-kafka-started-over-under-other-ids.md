# Bug 5006: Kafka was sent all history again under other ids

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A delivery with no `--state` was moved to a database with another id prefix. It advised `--start-over`, and a consumer then had 2,020 tokens for 1,010.

**Cause.** Only the state kept the database's prefix.

**Fix.** The place in Kafka keeps it too. It is checked before `--start-over` is advised, and before that changes anything.

**Cost.** A place that 0.6.0 wrote gains the prefix at its first commit after the upgrade, and is unguarded until then.

**Test.** `TestBug5006ATopicGetsNothingOfADatabaseWhoseIdsBeginOtherwise`
