# Bug 160: a tracker on a replaced journal made no renews before an unsaved change

**How it showed.** The journal was replaced while the daemon was down for 45 s, and a sandbox ended meanwhile. 48 s was billed as 30. Found by a tester.

**Cause.** The new journal knew the start's id, and did not list the sandbox. A run was begun for that only at the end of the history.

**Fix.** It is begun before the first new change too.

**Tests.** "a replaced journal, and a stop that is not saved" in `TestATrackerTakesUpAHistory`.
