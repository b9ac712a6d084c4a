# The black-box check on an overloaded machine

All 18 scenarios of [the check](439-the-new-features-seen-from-outside.md) ran on commit `e69c231e`, with seeds from 61300. Running them beside the whole test suite was a mistake: the load passed 200 on 32 cores, and nine timed tests of that suite failed.

No scenario lost, doubled or misbilled an event. Fourteen passed, and four failed:

| Scenario | Failure |
| --- | --- |
| `recover` | [Bug 940](bugs/bug-940-maybe-billed-after-the-recovery.md). Grants also moved 33 events of hosts with no planned fault. |
| `standby` | Grants moved one such event. |
| `spares` | Three times a cell took 17 to 29 s to serve again. |
| `lazy` | 114 events took over 2.5 s to land. |

The selftest failed too. Nine planted faults found no place in these records, and two were not caught: a row that `--after-commit` skips, and two moves that lose the first time. Neither has been traced.
