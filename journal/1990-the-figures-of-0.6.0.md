# 1990: the figures of 0.6.0

"0.6.0" here is a later build than that release. Its speed-ups came out in 0.7.0.

**The question.** What does this release give for each goal that fits one machine, and is anything slower than in 0.5.0 (`949c857f`)?

The two releases took turns, 0.5.0 first, with no warm-up, on a fresh 32-core AMD EPYC virtual machine for each table. It ran nothing else, but its host has other tenants. *Lost* is the CPU time that the machine waited for its host during a run. Replicas are on one ext4 disk. Each cell of a table gives the runs in the order of their seeds, and no run is left out. A simulated run counts if its checker passes, healthy hosts saved 99.9% of their load, and none of them was dropped. All did, unless a table says otherwise.

Below, `sim FILE EDIT SEED` stands for:

```sh
sed "$EDIT" "workloads/$FILE" > w.yaml
plimsoll sim w.yaml --tls --dir "$(mktemp -d -p /var/tmp)" --host-dir /dev/shm --seed "$SEED" --report r.json
```

## The mass return

```sh
sim mass-return.yaml 's/^duration:.*/duration: 18s/;s/return_at: 5s/return_at: 2s/' 199011       # to 199013
sim mass-return-ids.yaml 's/^duration:.*/duration: 12s/;s/return_at: 5s/return_at: 2s/' 199021   # to 199023
```

| Workload | Figure | 0.5.0 | `5a686fc2` |
| --- | --- | --- | --- |
| `mass-return` | Billed, s | 18.1, 15.5, 12.1 | 14.3, 17.2, 16.2 |
| | Read by the checker, s | 17.4, 14.5, 11.0 | 13.1, 14.7, 14.7 |
| | The first window closed, s | 5.3, 4.3, 4.2 | 7.9, 5.8, 6.1 |
| | Live landing, p99, ms | 340, 319, 291 | 328, 317, 317 |
| | The biller's CPU-s for a million events | 0.098, 0.085, 0.083 | 0.084, 0.095, 0.091 |
| | The biller's memory, MiB | 1,207, 1,448, 1,570 | 1,571, 1,592, 1,644 |
| | Lost, CPU-s | 91, 7, 3 | 4, 8, 3 |
| `mass-return-ids` | Billed, s | 11.4, 9.8, 9.6 | 8.2, 10.9, 11.6 |
| | Read by the checker, s | 11.0, 9.4, 9.1 | 7.8, 10.6, 11.1 |
| | Live landing, p99, ms | 322, 303, 295 | 299, 311, 303 |
| | The biller's CPU-s for a million events | 0.14, 0.14, 0.14 | 0.20, 0.20, 0.22 |
| | The biller's memory, MiB | 646, 781, 702 | 931, 864, 872 |
| | Lost, CPU-s | 21, 5, 3 | 0, 7, 13 |

**The return is slower** in both pairs that lost little time, by 11 to 34%, though the ranges overlap. Most of that comes before the biller, since the checker reads later too. In every pair, the first of six hours closes later, and with ids the biller takes about 45% more CPU. None of this was profiled.

## Beside PostgreSQL and NATS

The peers are PostgreSQL 18.6 and nats-server 2.15.3, with the settings of [448](448-the-steady-state-against-peers.md). 0.5.0 ran only the first command, with `--only plimsoll`.

```sh
go -C bench run . ../workloads/peak.yaml --duration 32s --tls on --host-dir /dev/shm --runs 1 \
    --only plimsoll,postgres-rows,nats-rows --seed 199031   # to 199033
go -C bench run . ../workloads/mass-return-ids.yaml --duration 15s --tls on --host-dir /dev/shm --runs 1 \
    --only plimsoll,postgres-rows --seed 199041             # to 199043
```

| `peak` | Events for each CPU-second | Landing, p50, ms | p99 |
| --- | --- | --- | --- |
| 0.5.0 | 84,545, 89,543, 89,281 | 130, 129, 132 | 270, 270, 272 |
| `d54be9a3` | 133,593, 118,595, 122,530 | 133, 132, 133 | 276, 279, 276 |
| PostgreSQL | 70,442, 66,076, 67,755 | 140, 141, 141 | 264, 266, 266 |
| NATS | 142,897, 134,202, 135,740 | 137, 138, 140 | 260, 261, 264 |

So Plimsoll has 0.93, 0.88 and 0.90 times the events of NATS. No run lost over 1 CPU-s. Runs of 32 s flatter Plimsoll, whose last segment is not yet packed.

| `mass-return-ids` | Runs |
| --- | --- |
| `d54be9a3`, million events a second | 13.0, 19.0, 15.1 |
| PostgreSQL | 6.9, 8.8, 10.7 |
| The ratio | 1.90, 2.16, 1.41 |
| Lost by both, CPU-s | 38, 51, 13 |

## The agent, and deliveries

These three ran at once, each on eight cores of its own, with files on the disk and no TLS. They take no seed. 0.5.0 lost at most 1 CPU-s. The loss of `d54be9a3` was not taken apart from that of the last two tables, which account for nearly all of it. The case for Kafka was skipped, since the machine had no `kcat`.

```sh
go test ./internal/testing/e2e/hosttest -run 'TestFootprint$' -v -measure 10s
go test ./internal/testing/e2e/delivertest -run ManyPages -v -rows 1000000
go test ./internal/testing/e2e/delivertest -run WithinItsRateLimit -v -stripe-rows 40000
```

| Figure | 0.5.0 | `d54be9a3` |
| --- | --- | --- |
| An idle agent, % of a core | 0.47, 0.49, 0.51 | 0.52, 0.45, 0.53 |
| The same, cut off | 0.45, 0.42, 0.45 | 0.46, 0.43, 0.45 |
| Its memory when idle, MiB | 34, 34, 33 | 23, 23, 24 |
| Cut off, with four clients of 1,000 ids: thousand events a second | 410, 417, 405 | 447, 436, 411 |
| Connected, while those land | 380, 412, 427 | 424, 416, 397 |
| Its peak, MiB | 54, 52, 58 | 51, 47, 49 |
| A million rows to a webhook, s | 7.9, 6.8, 7.3 | 7.1, 6.5, 7.6 |
| 40,000 rows to Stripe, % of its limit | 44.1, 44.2, 44.0 | 40.1, 40.0, 39.7 |

**Delivery to Stripe is a tenth slower than in 0.5.0**, and under half of [0.4.0's rate](475-delivering-to-stripe.md#speed).

The first guess was the state's syncs. It was wrong: at `c6851faa`, 20,000 rows took 40.2% of the limit with the state on the disk, and 40.1% with it in memory. Each of those runs listed 200 pages of subscriptions before it sent, which is 20 of its 50 s. The sending itself therefore ran at about two thirds of the limit.

## A real hour

This is the third hour of a database, with one minute of live load before its end.

```sh
sim real-hour.yaml 's/^duration:.*/duration: 65s/;s/span: 2h58m/span: 2h59m/;s/level_by: 100s/level_by: 45s/' 199051   # to 199053, with --postgres --db-delay 7ms
```

| Figure | 0.5.0 | `c6851faa` |
| --- | --- | --- |
| The hour's close, ms | 618, 590, 700 | 446, 444, 469 |
| The backlog of 215 million events is billed, s | 33.7, 32.4, 36.7 | 14.3, 13.3, 12.2 |
| The biller's CPU-s for a million events | 0.69, 0.73, 0.91 | 0.85, 0.85, 0.84 |
| The biller's memory, MiB | 1,658, 1,683, 1,662 | 1,814, 1,807, 1,807 |
| Lost, CPU-s | 3, 1, 78 | 1, 5, 7 |

## Interfaces and live usage

Only `c6851faa` ran. These ran at once, each on eight cores of its own, without TLS, and lost no CPU time.

```sh
go -C bench run ./interfaces --data ids --events 100000 --no-backlog --seed 199061   # to 199063
go test ./internal/biller -run - -bench Usage/any-tenant -benchtime 1x -sandboxes 10000000
```

For the agent's CPU, a script started `plimsoll up`, left it idle for 15 s, and then posted 100 renews with UUIDs ten times a second for 15 s. It read the agent's `schedstat`, and took off the idle share.

| Figure | Runs |
| --- | --- |
| Go `Append`, 8 writers of 1,000: thousand events a second, over a million events | 678, 704, 617 |
| HTTP, 1 client of 1,000; 4 clients | 227, 196, 193; 334, 326, 346 |
| HTTP, 64 clients of 1 | 25, 24, 24 |
| The Go reader, 8 decoders | 30,217, 28,650, 27,194 |
| JSON pages of 1,000; of 10,000 | 1,478, 1,507, 1,439; 2,122, 2,045, 2,351 |
| The agent's peak, MiB | 60, 62, 63 |
| The script's agent: idle, % of a core; µs an event | 0.37, 0.39, 0.39; 17.6, 16.8, 16.6 |
| `/v1/usage`: the wait's p50; its p99, ms | 42, 41, 42; 175, 179, 221 |
| A reply's age, p99, ms | 1,787, 1,732, 2,006 |
| The close beside those requests, ms after the watermark | 1,789, 1,574, 1,969 |

The benchmark's median age is −55 to −60 ms, so it understates ages by at least that. It was not run without requests, so whether they delay a close was not measured.

## Hosts that are away, and an upgrade

One run each, of `c6851faa`.

```sh
sim never-whole.yaml 's/^grants:.*/close_at: cutoff/;/^grant_idle/d' 199071
TMPDIR=/dev/shm go test ./internal/testing/e2e/upgradetest -run ARollingUpgradeFrom -v -hosts 333 -rate 50000
```

`never-whole` lost 8 CPU-s. Its median close was 434 ms, and its slowest 2,556 ms. The cutoff passed nine hosts, none of them healthy, and all running time was billed within 5 s. The slowest proof took 201 s, for a host that was cut off for 200.

The upgrade lost 4 CPU-s, had its replicas in memory too, and billed all 3,195,015 events. The slowest close was 0.31 to 0.37 s while the replicas, the archiver and the biller were replaced, and 1.0 s during `cell upgrade`. It was 2.98 and 2.91 s when one agent restarted, and **4.41 s** while they restarted a tenth at a time. The longest restart took 0.72 s, so that does not account for it, and the goal of 3 s is missed.

## A quarter of big-bill, peak and failover

`quarter-bill.yaml` is not in workloads/. It has these keys:

```yaml
{name: quarter-bill, cells: 2, hosts: 500, duration: 91s, window: 30s, rate: 250000, tenants: 250000,
 sandboxes_per_host: 5000, biller_gib: 8, lifetime: 17m, ids: uuid, labels: 3, dimensions: 2, sizes: 1,
 usage: 0.2, batch: 250ms, host_zipf: 0.4, tenant_zipf: 1.0, clock_skew: 200ms, stamp_first: {share: 0.01, max: 200ms}}
```

```sh
sim quarter-bill.yaml '' 199081   # to 199083, with --postgres --db-delay 7ms
sim peak.yaml 's/^duration:.*/duration: 45s/' 199091   # to 199093
sim failover.yaml 's/^duration:.*/duration: 32s/;s/at: 10s/at: 5s/;s/at: 25s/at: 15s/;s/at: 40s/at: 25s/' 199101   # to 199103
```

| Workload | Figure | 0.5.0 | `d236d652` |
| --- | --- | --- | --- |
| `quarter-bill` | The slowest of three closes, ms | 1,516, 1,212, 1,139 | 971, 901, 967 |
| | Landing, p50, ms | 69, 61, 62 | 69, 69, 69 |
| | Landing, p99, ms | 672, 189, 189 | 193, 191, 191 |
| | Replicas' CPU-s for a million events | 6.5, 5.2, 5.4 | 2.2, 2.1, 2.0 |
| | The biller's | 4.1, 3.3, 3.3 | 2.4, 2.3, 2.3 |
| | Bytes an event on a replica | 30.5, 31.5, 31.3 | 23.2, 23.1, 23.1 |
| | A replica's memory, MiB | 745, 747, 746 | 389, 398, 387 |
| | The biller's | 3,820, 3,642, 3,496 | 2,792, 2,963, 2,782 |
| | Lost, CPU-s | 36, 1, 1 | 3, 3, 2 |
| `peak` | The slowest close, ms | 432, 506, 436 | 436, 446, 444 |
| | Landing, p99, ms | 268, 270, 268 | 279, 276, 276 |
| | Replicas' CPU-s for a million events | 11.0, 10.7, 10.3 | 9.1, 8.5, 7.9 |
| | Bytes an event on a replica | 31.9, 32.3, 32.2 | 23.8, 23.8, 23.8 |
| | A replica's memory, MiB | 508, 638, 540 | 240, 261, 232 |
| `failover` | The slowest close, ms | 877, 852, 848 | 901, 877, 893 |
| | Elections, for three faults | 3, 3, 3 | 3, 3, 3 |

No run of `peak` or `failover` lost over 1 CPU-s. On a quiet host, `quarter-bill`'s landing p99 is within 2 ms of 0.5.0's, and the one bad run is 0.5.0's, which lost the most time. A failover closes 24 to 45 ms later than in 0.5.0, and `peak`'s landing p99 is 6 to 11 ms later, in every pair.

## The mass return again, on a busy host

These are the first table's commands, with seeds 199111 to 199113 and 199121 to 199123, after the biller's last changes. The host was very busy for the first two pairs. Four runs, two of each release, were *stopped* by the script's time limit of 130 or 75 s. They have no verdict, and do not count.

| Workload | Figure | 0.5.0 | `70a721ed` |
| --- | --- | --- | --- |
| `mass-return` | Billed, s | 38.0, 17.4, 13.9 | 22.2, stopped, 13.4 |
| | The first window closed, s | 21.4, 3.9, 4.0 | 7.7, stopped, 4.5 |
| | Live landing, p99, ms | 1,475, 375, 307 | 365, stopped, 295 |
| | Lost, CPU-s | 615, 108, 2 | 220, 1,511, 2 |
| `mass-return-ids` | Billed, s | stopped, stopped, 9.5 | 12.6, stopped, 10.4 |
| | The biller's CPU-s for a million events | stopped, stopped, 0.13 | 0.21, stopped, 0.19 |
| | Lost, CPU-s | 734, 906, 0 | 111, 832, 1 |

In the one quiet pair, the return without ids was 4% quicker than in 0.5.0. With ids it was again 10% slower, and the biller again took 44% more CPU.

## A biller three times as large

This is 30 million sandboxes and 6 million events a second, at `70a721ed`. 0.5.0 was not run. There was no time for a third run.

```sh
taskset -c 0-15 go test ./internal/biller -run - -bench 'Fleet/^CASE$' -benchtime 1x -sandboxes 30000000
```

| Case | Closes after the watermark, s | Cores | Peak memory, MiB | Lost, CPU-s |
| --- | --- | --- | --- | --- |
| `three-distant` | 6.1, 5.7, 3.4 | 9.2 | 20,820 | 15 |
| `short` | 4.4 | 8.0 | 20,495 | 0 |

It keeps up for those 90 s, and misses the goal of 3 s.

## Not measured

- Recovery from overload, and 200 joins and leaves a second. No workload has them.
- Delivery to Kafka, a leader that loses packets, and an upgrade with replicas on a disk.
- Flink and the sums of a month were not run again. [1860](1860-the-biller-against-flink.md) and [1800](1800-summing-a-month.md) have them, from earlier commits of this release.
