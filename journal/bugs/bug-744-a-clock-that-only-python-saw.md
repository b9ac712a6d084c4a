# Bug 744: the Python client let the agent take a wrong clock for true

**Showed.** A clock was wrong only while the agent was away. The queued changes had no uptime, and were billed at the wrong times. The client of release 0.3.0 corrected them.

**Fix.** The client follows its clock's steps, and gives the uptime itself if it has the agent's boot id.

**Test.** `test_bug_744_a_change_by_a_clock_that_the_agent_never_saw_is_billed_at_its_true_time`.
