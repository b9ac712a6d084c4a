# Bug 5321: an end as of now charges an absence if it waits for the next agent

**Open.**

**Area.** trackers

**Found by** a model, in reasoning about its own fix. Only a test in simulated time has shown it.

**Showed.** As in bug 5032, but the agent is down when the daemon records the end.

**Cause.** The client then gives the end in its history, where it looks like any dated stop. The start's `heard` note overrules the earlier assumed end.

**Considered, and not built.** A `missing` note at every assumed end would cover it, but no later start could then overrule a daemon's wrong list.

**Test.** `TestBug5321…` is expected to fail.
