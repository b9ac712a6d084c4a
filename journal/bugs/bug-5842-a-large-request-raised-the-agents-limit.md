# Bug 5842: a large request raised the agent's memory limit

**Area.** agent

**Found by** one run of CI. Release 0.6.0 has the same rule.

**Showed.** `TestTheAgentStaysIn64MiBAtEveryLimit` peaked at 65 MiB with the largest events. Beside three busy loops on its three cores, it peaked at 50 to 64 MiB in 30 runs.

**Cause.** The limit followed what two collections in a row had found live. Within one request of 16 MiB, both count most of that request and what was allocated meanwhile. So the heap reached 54 MiB, where a fixed limit of 32 held it to 43.

**Tried.** A collection after each large request changed nothing: 49 to 65 MiB in 40 runs.

**Fix.** Up to 48 MiB, the limit follows the least live heap of the last second or two. The same 30 runs then peaked at 48 to 51 MiB.

**Cost.** While the live heap grows through that range, the collector works harder for up to two seconds. That was not timed.

**Tests.** The same, which showed it only now and then, and `TestBug5842OnlyALiveHeapThatLastsRaisesTheLimit`.
