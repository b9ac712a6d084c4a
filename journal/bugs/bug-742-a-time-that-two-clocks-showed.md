# Bug 742: a bare time that two clocks showed was dated after the next change

**Showed.** The daemon was down while changes happened, and a step or a slow boot then showed their times again. The journal took the later reading. Release 0.3.0 used the next change to rule that out.

**Fix.** `Journal.KeepInOrder` gives such a change the uptime of the last reading before the next change.

**Test.** `TestBug742ABareTimeThatASlowBootShowsAgainIsDatedByTheNextChange`.
