# Bug 3304: the Python example's changes were marked after an agent's restart

**Showed.** The agent was away for 13 s, and `examples/daemon.py` made a change meanwhile. The bill listed it as `guessed`.

**Cause.** The example gave no uptime, though the manual says to.

**Fix.** It dates each change with `now()`, and keeps the uptime in its history.

**Test.** `TestExampleDaemons/Python_gets_no_mark_for_a_change_in_its_agent's_absence`.
