# Bug 2290: a recovery forgot that a cell had been resumed

**Found by** a model that tested recoveries on real processes.

**Showed.** The archive ended between a cell's drop and its resumption. The restored cell refused its running host, and windows closed with 100 of 1,000 tokens.

**Cause.** `cell recover --bills` told a cell that it was dropped, but never the reverse.

**Fix.** It lets hosts in if the database bills the cell, and [the drop was its own](bug-2292-a-recovery-undid-another-databases-drop.md).

**Test.** `TestBug2290ACellThatIsRestoredFromBeforeItWasResumedTakesHosts`.

**Area.** biller
