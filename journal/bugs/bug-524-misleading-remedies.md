# Bug 524: remedies misled

- The pages set a command on a line of its own and dropped the semicolon after it, which joined "only if its disk is destroyed" to the wrong command. The punctuation now stays.
- Only the leader worked out which readers run, so a follower's page told a waiting biller to restart. A follower now judges by its own clock. A biller that starts while one of its cells is down registers nowhere, so the advice names that case before a restart.
- A replica with no leader named only `cell recover`. It now says first to start the others, and to look for one that cannot be reached or runs another version.

**Tests.** Those of bugs 522 and 523.

**Area.** operating
