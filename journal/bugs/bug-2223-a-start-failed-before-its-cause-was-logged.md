# Bug 2223: a start failed before its cause was logged

**Found by** a model that ran the Python client's tests on a saturated machine.

**Showed.** `test_an_older_agent_is_refused_at_once` failed once, with "no logs".

**Cause.** The sender's thread woke the caller of `Tracker()` and only then logged the problem.

**Fix.** It logs first.

**Cost.** None.

**Test.** `test_bug_2223…` in `clients/python`.
