# Bug 4062: a new archive lacked the definitions of its oldest windows

**Area.** archive

**Showed.** By reading, and then in a test. A new archive copies the log from its own position, so that a restored cell can give it the windows that it has yet to save. It began at that entry and not at the entry's lookback. A cell that was restored meanwhile could not read up to two minutes of those events.

**Fix.** A checkpoint gives the first entry whose definitions each archiver needs.

**Tests.** `TestBug4062TheLogOfUnarchivedWindowsHasItsDefinitions`.
