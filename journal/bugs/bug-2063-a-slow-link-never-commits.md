# Bug 2063: at 1 Mbit/s nothing was committed to Kafka

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Each try wrote for 30 s, and was aborted.

**Cause.** The retry had the same page.

**Fix.** The next page has a quarter of the rows, and pages then grow by a sixteenth. A longer deadline would only move the limit, since brokers end long transactions.

**Cost.** On such a link, about one try in 24 is wasted.

**Test.** `TestAPageThatTakesTooLongIsSentInSmallerOnes`, `TestAWriteThatRunsOutOfTimeAsksForASmallerPage`.
