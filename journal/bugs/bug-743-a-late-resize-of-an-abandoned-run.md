# Bug 743: a late resize was refused, with its meters, once a tracker had assumed the end of its run

**Showed.** The resize lay between the run's last change and its last renew, so the journal's list showed that the sandbox had been running.

**Fix.** The resize is saved with its `heard` and a `missing` note. The run stays ended.

**Test.** `TestATrackerTakesOverTheListedSandboxes`.
