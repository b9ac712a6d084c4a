# Bug 501: two trackers on one agent

**Showed.** In a rolling upgrade the old daemon went on renewing a sandbox that the new one had ended. 2 s was billed as 9.

**Cause.** Each Python tracker appended plain events, so the agent could not tell that there were two.

**Fix.** The agent runs one tracker, and starting one fences all earlier ones, also across the agent's restarts. See journal/320-the-tracker-over-http.md. A client of 0.3.0 still appends plain events, and cannot be fenced.

**Test.** `test_bug_501_an_earlier_tracker_is_fenced_for_good`, which fails with the client of 0.3.0, and `TestAFencedTrackerStaysFencedAndThePresentOneResumes`.
