# Bug 500: a tracker with no history ended sandboxes that were alive

**Showed.** A daemon restarted with `Tracker(agent, alive=...)` and the default, empty history. Its sandbox ran for 12.5 s and was billed 2.

**Cause.** A tracker ended every listed sandbox that its history left out, and never asked `alive` about those.

**Fix.** The Python client reads the journal's list, asks `alive` about each sandbox that the history leaves out, and names those that are alive in its PUT. They run on with the listed terms. It names them again whenever the agent restarts. With no `alive`, they are ended as before, and each end is logged.

**Test.** `test_bug_500_a_sandbox_with_no_history_runs_on_if_alive_says_so`, which fails with the client of 0.3.0.

**Area.** trackers
