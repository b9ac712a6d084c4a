# Bug 419: with `--max-late` over 24h, a stop from over a day ago took back no renews

**Showed.** With `--max-late 72h`, a tracker was given an end of 25 h ago, which was saved. The day of renews after it was billed.

**Found by** a tester.

**Cause.** A tracker had one limit for how far it backfills, at most 24 h, and for what the journal takes. It expected the stop to be refused.

**Fix.** It keeps the two apart, also for a change that waits in its queue. That costs nothing.

**Test.** `TestAStopFromOverADayAgoTakesBackItsRenewsIfTheJournalTakesIt`.
