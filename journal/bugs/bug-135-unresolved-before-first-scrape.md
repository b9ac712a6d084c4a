# `PlimsollBillUnresolved` missed a window that closed before the first scrape

**How it showed.** The counter began at 1, so it never increased.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** The alert needed a scrape before the close and one after, of one process.

**Fix and cost.** A gauge gives the time of the last such close. It is also read from the database at each load, so a biller that is killed before a scrape loses nothing. A standby therefore alerts too.

**Tests.** `TestWhatWasLeftUnresolvedShowsAtTheFirstScrape`, `TestABillerTellsOfWhatAnEarlierOneLeftUnresolved`, and a series in `alerts_test.yml`.
