# Bug 131: a Python tracker could not start with a long history

**How it showed.** 287,000 changes were past the ids' horizon, and the tracker timed out at every start. Found by a tester.

**Cause.** Each was refused, and it took a request to find each one.

**Fix.** The lookup of [bug 149](bug-149-tracker-guessed-at-its-history.md) says of a whole batch which are too old, and those are not sent. The list also gives `--max-late`, so no older renew is tried. The same history now starts in 14 s.

**Tests.** "a long history that is past the horizon" in `TestATrackerTakesUpAHistory`.
