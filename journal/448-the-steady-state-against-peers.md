# 448: the steady state against the peers

**Problem.** `bench/` compared only a mass return. The store's cost on an ordinary day had never been set beside a peer's.

**Both goals are missed.** At `peak`, Plimsoll lands **0.53 times** as many events for a CPU-second as NATS JetStream, and the goal is 2 times. A return with ids is **1.8 times** as fast as PostgreSQL's, and the goal is 2.5 times.

The runs are under mutual TLS, on 32-core AMD EPYC virtual machines that ran nothing else, with replicas on one ext4 disk and hosts' journals on tmpfs. The peers are PostgreSQL 18.6 and nats-server 2.15.3. The systems took turns, and every run passed its checks.

## The steady state

```sh
go -C bench run . ../workloads/peak.yaml --duration 32s --tls on --host-dir /dev/shm \
    --only plimsoll,postgres-rows,nats-rows --runs 1 --seed 44821
```

Events for each CPU-second of all three servers, with the landing's p50 and p99 in ms:

| | Seed 44821 | 44822 | 44823 | Median |
| --- | --- | --- | --- | --- |
| Plimsoll at `f63f8313`, before [lazy shipping](412-shipping-lazily.md) | 22,985 (37, 173) | 29,477 (28, 55) | 32,313 (26, 43) | 29,477 |
| Plimsoll at `14970808` | 67,414 (146, 553) | 76,175 (130, 272) | 83,520 (131, 270) | 76,175 |
| PostgreSQL | 63,477 (146, 272) | 77,390 (139, 264) | 66,215 (141, 266) | 66,215 |
| NATS JetStream | 138,570 (141, 266) | 165,585 (137, 259) | 142,445 (139, 262) | 142,445 |

Plimsoll gained 2.6 times between the two commits, at five times the latency. Its median is 1.15 times PostgreSQL's, but the ranges overlap. That median is 13.1 CPU-s for a million events, against a goal of 8.

The first seed's runs were disturbed: the virtual CPUs waited 543 s in all for real ones, against 66 s and 1 s for the other seeds. Plimsoll's p99 of 553 ms there is over its limit of 300 ms.

The runs last 32 s, where the workload has two minutes. That flatters Plimsoll, whose last segment is not yet packed, and PostgreSQL, which makes no checkpoint. The peers store opaque batches, while Plimsoll checks and packs the events and proves a window complete each second. These runs were not profiled.

## The peers' settings

One run of 5 s each, with seed 44810 and a send every 250 ms. The hosts take turns in `--phases` groups.

| Groups | `postgres-rows` | `postgres-blocks` | `nats-rows` | `nats-blocks` |
| --- | --- | --- | --- | --- |
| 1 | 101,883 (141, 266) | 85,192 (143, 270) | 124,807 (141, 266) | 127,354 (140, 264) |
| 2 | 96,005 (135, 258) | 91,434 (135, 258) | 102,301 (136, 258) | 98,662 (136, 258) |
| 5 | 94,551 (131, 254) | 86,672 (131, 254) | 80,521 (132, 255) | 78,004 (132, 255) |

**Chosen:** one group and rows. One group lets the most commits share a sync, and blocks gain nothing on batches of 40 events. PostgreSQL did better in these short runs than in the longer ones, for a reason that was not found. Plimsoll is 0.75 times its best figure here. A pooler that merges many hosts' batches into one insert was not tried, and might do better still.

Earlier trials of 4 s shared four cores of an overloaded machine. Both peers were much cheaper there, so the figures depend on the machine. Plimsoll was not run beside them.

| Groups | `postgres-rows` | `postgres-blocks` | `nats-rows` | `nats-blocks` |
| --- | --- | --- | --- | --- |
| 1 | | 273,879 (170, 307) | 238,014 (174, 340) | 229,807 (171, 326) |
| 5 | 227,195 (138, 262) | | 180,119 (146, 279) | |
| 333 | 82,959 (139, 383) | | 78,713 (146, 322) | |

## The return with ids

```sh
go -C bench run . ../workloads/mass-return-ids.yaml --duration 15s --tls on --host-dir /dev/shm \
    --only plimsoll,postgres-rows --runs 1 --seed 44801
```

Seconds until 162 million events are landed, read and decoded:

| | Seed 44801 | 44802 | 44803 | Median | Times PostgreSQL's rate |
| --- | --- | --- | --- | --- | --- |
| Plimsoll at `f63f8313` | 10.93 | 8.40 | 8.56 | 8.56 | 1.48 |
| Plimsoll at `b5f00b0a` | 8.43 | 6.77 | 7.04 | 7.04 | 1.80 |
| PostgreSQL | 18.33 | 11.62 | 12.66 | 12.66 | |

[Release 0.1.0](182-the-figures-of-the-first-release.md) had 1.6 times, with the workload's whole minute of live load.
