# The checks after the new tracker

These ran on the product code of commit `6ed7c00f`, after its last fix. Other tests shared the machine, so no figure here is a benchmark.

| Check | Seeds | Result |
| --- | --- | --- |
| The [black-box check](345-the-upgrade-seen-from-outside.md): calm, random, losses, both recoveries, two rolling upgrades from 0.3.0, and two recoveries across an upgrade | 92100 to 92109, but for 92102 | Passed. Its selftest caught every plant, with the blind spot of [367](367-three-failures-of-the-black-box-check.md) closed. |
| The same with wrong clocks and copies | 92102 | **Failed.** Six events with a daemon's own time were placed one or two hours early. The four that the verdict prints look like [bug 770](bugs/bug-770-a-worked-out-time-goes-by-another-clock.md), and were not traced. |
| [Trackers on real processes](347-the-tracker-on-real-processes.md), with every fault | 31 | Passed: 7,013 changes. Of 8,455 tenants' windows, 7,456 were exact, 812 were less by a documented limit, and 187 lay near a stepped clock. |
| `peak` under TLS | 9177 | Passed. The slowest close took 510 ms, and the replicas 30 CPU-s for a million events. |

## What to do next

The known wrong bills now share a few causes, and a further patch for each is unlikely to end them.

- Bugs 403, 745, 746, 752 and 770 are all times that the journal must assign to one of several clocks. It picks one and says nothing. Listing such an event on the bill, as `guessed` already does for an estimated shift, would end the silence with no new guess.
- Bugs 691 and 736 lie in what the tracker concludes from a history and a list. It was meant only to state facts, and has grown to many times its planned size. Two rounds of fixes for 691 did not lower its rate.
