# Bug 5131: a DateStyle stopped the biller

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** If PostgreSQL's `DateStyle` was not ISO, `tally` exited at every start, so billing stopped at the upgrade to 0.6.0.

**Cause.** Each new connection asked for the server's start time, which came as text. The driver parses only ISO.

**Fix.** It asks for a number of microseconds.

**Cost.** None.

**Test.** `TestBug5131AnyDateStyleWillDo`.
