# Bug 5321: an end as of now charges an absence if it waits for the next agent

**Open.**

**Area.** trackers

**Found by** a model, in reasoning about its own fix. Only a test in simulated time has shown it.

**Showed.** As in bug 5032, but the agent is down when the daemon records the end.

**Cause.** The client then gives the end in its history, where it looks like any dated stop. The start's `heard` note overrules the earlier assumed end.

**Tried, and undone** (`99515741`). A new tracker read each assumed end from the journal's table, and gave a `missing` note to a stop that was dated after it. Within an hour, a model found three wrong amounts on real processes, which 0.6.0 gets right:

| Reported as | What happened | Charged | Ran |
| --- | --- | --- | --- |
| 5800 | A new run of the name was recorded late, and dated before the assumed end. Its stop was taken for the old run's. | 0 s | 35.5 s |
| 5801 | The same, but the stop came in a history, and its take only afterwards. | 0 s | 35.4 s |
| 5803 | The daemon's list wrongly left the sandbox out, and a client of 0.6.0 dropped the yes that showed so. | 0.8 s | 12.5 s |

In 5801 and 5803 the agent has the same evidence as in this bug. So only the client can tell them apart, and the fix needs a field that marks such a stop. One part stayed: the clients now keep the first yes for a sandbox that the daemon's list left out.

**Considered, and not built.** A `missing` note at every assumed end would cover it, but no later start could then overrule a daemon's wrong list.

**Tests.** `TestBug5321AnEndAsOfNow…` is expected to fail. `TestBug5800…` has the first two histories.
