# Untaken replies held memory, and a paused stream a turn

**How it showed.** 100 replies of `/v1/backup/log` held 1.6 GiB with no deadline. A stream that stopped reading while it waited to scan kept its turn.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** The backup routes had neither a limit nor a deadline. A scan that got its turn waited for its last heartbeat to be sent.

**Fix and cost.** Eight such replies are under way at once, each with the usual deadline, and a ninth gets 503 after 2 s. A stream whose heartbeat is blocked gives its turn back.

**Tests.** `TestUntakenPartsOfABackupAreFewAndHaveADeadline` and `TestAPausedStreamKeepsNoTurnAndGetsOneWhenItResumes`. Both fail without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
