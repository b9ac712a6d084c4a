# Bug 6001: a lookback outlasted its generations, and filled a small archive

**Area.** store

**Found by** a model that reran the cases of bugs 2082 and 2083. No release has this bug.

**Showed.** All four failed. An archive of 13 MiB with `--retain 2s` held 8.3 MiB of log, stuck at 88,000 of 160,000 events, and saved no checkpoint.

**Cause.** The archive keeps the lookback of its oldest entry. That reached back two minutes to any generation's beginning, even if the host had since begun another or had left. Each batch of these cases begins one, since all of its sandboxes have stopped.

**Fix.** The ledger counts, for each beginning, the producers that can still go on with it, and the leader ends the oldest once there are none. The same archive now holds 0.7 MiB of log.

**Cost.** None was measured. A host that keeps one generation still makes the archive keep up to two minutes more than `--retain`, which the manual now says.

**Test.** `TestBug6001ALookbackReachesOnlyToGenerationsThatCanGoOn`.
