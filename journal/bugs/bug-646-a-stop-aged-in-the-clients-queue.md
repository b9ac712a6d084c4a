# Bug 646: a stop that waited out `--max-late` in the Python client's queue was refused

**Showed.** The agent was paused for longer than `--max-late`, and did not restart. It could not know that the stop had been in time. The sandbox was renewed for good: 2.2 s was billed as 622 s.

**Fix.** After a change has waited a minute, the client gives its history again. A running tracker saves a history's last stop whatever its age.

**Test.** `test_bug_646_a_stop_that_grows_too_old_while_the_agent_runs_takes_effect`.
