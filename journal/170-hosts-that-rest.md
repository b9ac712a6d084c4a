# Hosts that rest

**Problem.** 4,000 idle hosts with hourly windows made each replica write 54 GB a day, and the leader use 1.1 cores. Every host sent a bound each 190 ms,
and was answered as often. A bill waits for one of those 19,000 bounds an hour.

| Option | Against it |
| --- | --- |
| The leader logs fewer of the bounds that it gets | Saves the disk and not the CPU, which goes on reads, writes and wake-ups |
| A shorter encoding of a bound | The same, and a new stored format |
| A longer pace | It delays events too, and the bound that ends a window by half of it |
| Silence until the window ends | A dead host would be named only when the bill was already late |
| **A rest: later heartbeats, for idle hosts, until 5 s before a window ends** | The watermark trails by a second more in between |

We built only the last (`ed894db`). The leader grants a rest in a heartbeat, and any other message ends it. So a busy host never has one, and the 5 s let
every host find a silent leader before it matters. There is no rest while the last window is unsealed. The gap is at most 1.2 s, since a host counts as gone after 2 s.

## Figures

All are single runs under TLS, on a shared machine with a load of 40 to 300, so they show a direction only.

| `idle-cell`, scaled from 22 s | Before | With rest, and an entry every 150 ms |
| --- | --- | --- |
| Growth of the log, GB a day | 26 | 7.0 |
| Written to the disk, in whole pages | 47 | 20 to 23 |
| The leader's cores | 1.07 | 0.57 to 0.69 |

The first column is below 54 GB, presumably because the overloaded leader had stretched its pace. The goal of 0.3 cores is not shown. Of what remained, 26% was system calls, 15% the
scheduler, and 12% the visit to every session each 30 ms. We then spaced that visit to 90 ms and entries to 250 ms, and have not measured again.

For timing we used 100 hosts, in a build that gives them the longest rest:

| | No rest | Rest |
| --- | --- | --- |
| Close of 20 s windows: median, worst of four | 424, 528 ms | 430, 602 ms |
| Landing, median | 45 ms | 43 ms |
| A frozen host is named, worst of three | 2.2 s | 1.5 s |
| A killed host is named, worst of three | 0.4 s | 1.3 s at first; then 0.2 s |

We had expected no change in the last row. But holders are listed by bound, and a host that has just died has a newer one than most that rest. While
they rest, the list now ends with every host that is not connected.

## At peak

A profile of `peak` on the same machine had a fifth of the replicas' CPU in [cutting ids](112-reads-that-stall-or-skip-ids.md) out of live batches for the biller. The overload
had made those batches large, but a busy host's pass 1 KiB anyway. The limit is now 8 KiB. The rest was as [before](06-steady-state.md), and 20 CPU-s a million is not reached.

[Rests have since become longer](218-what-a-beat-costs.md#idle-hosts).
