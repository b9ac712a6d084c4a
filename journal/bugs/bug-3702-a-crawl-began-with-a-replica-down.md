# Bug 3702: a crawl began while a replica was down

**Area.** checks

**Showed.** Seed 1455 of `TestCutoffSparesHealthyHosts` ended with no leader.

**Cause.** A paused replica handled its stop after the calm. The crawl waited for a replica that was stopping, but this one was already down. It then killed the leader. The first replica had no witness, so it rightly waited for an operator.

**Fix.** A crawl always waits until every replica serves.

**Test.** `TestACrawlWaitsForAStopThatOutlastsTheCalm` runs that seed.
