# 2001: the goals of 0.6.0, and what is open

A **bold** figure misses its goal. The runs on separate machines are in [2000](2000-a-hundred-thousand-hosts.md), and each was made once. Those on one machine are in [1990](1990-the-figures-of-0.6.0.md). The run of `big-fleet` does not count, and its biller had twice the workload's memory.

| # | What | Goal | 0.6.0 |
| --- | --- | --- | --- |
| T1 | The slowest close with no failure | 0.8 s in `quarter-bill`; 1.5 in `big-cell`; 2 in `big-bill`, `big-hour` and `big-fleet` | **0.97; 1.9; 3.4, 4.3 and 33 s** |
| T2 | A leader is killed, frozen or cut off | 3 s; 1.2 with 333 hosts; 10 with 5% loss | 2.7, **3.7** and 2.8 s in `big-cell`; 0.89 s; not measured. **75 s** in `big-fleet`, whose biller was behind. |
| T3 | Disposable hosts die | 7 s; 12 with the leader | 3.1 s in `big-cell`, and **7.5** in `big-fleet`; not measured |
| T4 | Hosts are away or returning, under the cutoff | 5 s; 8.5 with a failure | 2.6 s in `never-whole`, 3.0 in `big-cell`, 3.4 in `big-bill`, and **75** in `big-fleet`'s return. `fleet` was not run under the cutoff. |
| T5 | The biller is killed | 3.5 s with a standby; 15 with none | **3.6 s** in `big-bill` and **53** in `big-fleet`. A freeze, and a biller with no standby, were not timed on separate machines. |
| T6 | Replicas' CPU-s for a million events | 6 at `peak`; 2.5 in `big-cell` | **8.5; 4.1** |
| T7 | Against NATS JetStream | 2 times | **0.90** |
| T8 | Bytes an event | 23; 45 with few events | 22.9 in `big-cell`; 32 with short lives, and **175** for [hosts with one event a second](1700-hosts-number-their-sandboxes.md) |
| T9 | Memory | Replica 1.5 GiB; biller 5; agent 64 MiB | 1.4 GiB; **8.8, 10.4 and 17 GiB** in `big-bill`, `big-hour` and `big-fleet`; 63 MiB |
| T10 | Landing, p99; an append with `--ack landed` | 300 ms at `peak`; 1.2 s and 150 ms in `big-cell` | 276 ms; 1.1 s and **268 ms** |
| T11 | All of `big-cell` reconnects; hosts keep joining | 20 s; 200 a second | 18 s, before the last fixes; not measured at that rate |
| T12 | Overload | Level in 25 s | 2.6 s with 1,500 hosts. Not measured in a large cell. |
| T13 | `fleet`'s return; a return against PostgreSQL | 30 s, or 45 under the cutoff; 2.5 times | **54 s**, and not measured; **1.9** |
| T14 | An agent's CPU | 0.1%, plus 10 µs an event | **0.52%, plus 17 µs** |
| T15 | A tenant's month; every tenant's; usage so far | 100 ms; 60 s; p99 100 ms | **99 to 119 ms** with 110,000 tenants; 14 to 41 s, extrapolated; **179 ms** |
| T16 | A million rows delivered; Stripe's limit | 6.8 s; 90% | **7.1 s; 40%** |
| T17 | An upgrade at `peak` | 3 s | **4.4 s** |
| T18 | The biller's CPU-s for a million events; against Flink | 1.5; 3 times | **1.6**; 3.0, and **2.3** at worst |
| T19 | One biller on 16 cores | 6 million events a second, closed in 3 s | It keeps up, and closes in **6.1 and 4.4 s** |

**Slower than 0.5.0:** a mass return with ids on one machine, by 10 to 21%, with about 45% more CPU in the biller; delivery to Stripe, by a tenth; a small failover, by 24 to 45 ms; and the biller's CPU in `real-hour`, by about 15%. None was profiled.

**The shape of the code** missed its goals too. The Go source has 190,900 lines, against 170,012. CI takes about 690 s, against 600. `Journal` has 270 methods, against 120. The manual is within its 45,000 words.

## Open bugs

[The known issues](../docs/known-issues.md) describe each. None gives a wrong amount with no warning.

| Kind | Bugs |
| --- | --- |
| The biller is slow or stalls | 67, 2262, 4362, 4400 |
| A bill can be short, and lists that | 3841 |
| A small store | 2076, 2077, 2078, 2416, 3961 |
| Damaged or cloned disks | 264, 2383 |
| After a recovery | 23, 200, 2277 |

## What to do first

1. **Deal a fleet's cells to several billers' machines, or halve the biller's CPU for small blocks.** It is all that keeps `big-fleet` from closing in seconds.
2. **Bug 4362**, so that a return cannot put a busy biller behind.
3. **Write most of a bill ahead of its window's end.** Staging is about half of every large close.
