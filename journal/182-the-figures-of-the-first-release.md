# The figures of release 0.1.0

The manual once cited nine commits, each for the table that had last been measured on it. It now has [only current figures](341-the-figures-of-three-releases.md),
and these are the tables that it dropped, with their hashes. All are from builds on the way to the release, `4b87019`, and their goals are that release's.

The machine was a 32-core AMD EPYC virtual machine with 125 GiB, Linux and Go 1.26.8. Three replicas synced to one ext4 disk, with the hosts, the biller
(on SQLite) and the checker beside them, over loopback. The hosts' journals were on tmpfs. A figure is the median of three runs on three seeds, with the worst
in brackets, and a **bold** one missed its goal. No run was left out.

## The mass return

300 hosts come back at once, while 333 others send 95,000 events a second for a minute. Plimsoll took turns with
PostgreSQL 18.6, which stored 64,000 compressed events a row. PostgreSQL carries only the backlog, with no live
traffic and no biller; [bench/](../bench/README.md) has its settings and the other differences.

```sh
for system in plimsoll postgres-rows; do
    go -C bench run . ../workloads/mass-return.yaml --only $system --tls both --runs 1 --host-dir /dev/shm --json --seed 32101
done
```

Six hours without ids, 972 million events, on commit `68e1412` with seeds 32101 to 32103:

| | Goal | Without TLS | With TLS |
| --- | --- | --- | --- |
| Landed, read and decoded | | 7.7 s (10.1), 126 million a second | 9.2 s (10.2), 106 million a second |
| The same on PostgreSQL | | 27.6 s (44.7), 35 million a second | Not run |
| Ratio of the medians | 2 | 3.6 | |
| Billed and closed | 30 s | 8.2 s (10.5) | 10.2 s (11.1) |
| Oldest hour closed | | 2.2 s (3.6) | 2.8 s (3.0) |
| Its share of the whole time | 25% | **27%** (34%), **missed** | **27%** (29%), **missed** |
| Live events, p99 from due to landed | 50 ms | 44 ms (58) | **55 ms** (58), **missed** |
| The worst live host's p99 | 100 ms | 49 ms (65) | 64 ms (69) |
| Largest replica | 1,024 MiB | 632 MiB (682) | 709 MiB (709) |
| Biller | 2,048 MiB | 1,254 MiB (1,290) | 1,235 MiB (1,286) |
| Elections | 0 | 0 | 0 |

One hour with ids and labels (`mass-return-ids.yaml`), 162 million events. These are of six runs: commit `8c399f2` with seeds
31201 to 31203, and `26fea0f` with 32201 to 32203.

| | Goal | Without TLS | With TLS |
| --- | --- | --- | --- |
| Landed, read and decoded | | 6.1 s (11.8), 27 million a second | 7.4 s (7.6), 22 million a second |
| The same on PostgreSQL | | 14.0 s (22.3), 12 million a second | 11.9 s (13.2), 14 million a second |
| Ratio of the medians | 2 | 2.3, but **1.95** in the first three | **1.6, missed** |
| Billed and closed | | 6.4 s (12.2) | 7.7 s (8.0) |
| Oldest ten minutes closed | | 1.7 s (4.0) | 2.1 s (2.2) |
| Live events, p99 from due to landed | 50 ms | 41 ms (54) | 44 ms (47) |
| The worst live host's p99 | 100 ms | 43 ms (67) | 51 ms (64) |
| Largest replica | 1,024 MiB | 710 MiB (711) | 712 MiB (714) |
| Biller | 2,048 MiB | 650 MiB (712) | 671 MiB (693) |
| Elections | 0 | 0 | 0 |

Without TLS that ratio is at the goal, and not safely past it: the best runs took 5.5 and 11.3 s.

Live latency is taken over the whole minute, of which the return fills 6 to 12 s. **Within the return alone, p99 is about 65 ms**
(`mass-return-ids` with `return_at: 100ms` and `duration: 5s`, on a build shortly before these). The slowest live event of all 18 runs took 289 ms.
[The journal](35-the-start-of-a-return.md) says what limits the rate and the latency.

### Other ways to carry it

One hour without ids (162 million events), without TLS. This table is from the older commit `c532313`, before backlog
was [paced](34-pacing.md), and has not been measured again. A record-per-event run carries only the first million.

```sh
go -C bench run . --span 1h --duration 9s --prefix 1000000 --host-dir /dev/shm --seed 9301
```

| System | A record is | Million events a second | Plimsoll's ratio |
| --- | --- | --- | --- |
| Plimsoll | A block | 87.6 (84.5) | |
| PostgreSQL 18.6 | One of Plimsoll's blocks | **96.0** (93.6) | **0.91** |
| | 64,000 compressed events | 46.2 (22.4) | 1.90 |
| | An event | 0.61 (0.60) | 140 |
| NATS JetStream 2.15.3 | One of Plimsoll's blocks | 41.5 (41.2) | 2.1 |
| | 64,000 compressed events | 22.5 (21.4) | 3.9 |
| | An event | 0.06 (0.06) | 1,400 |

**PostgreSQL was faster than that commit when it was given Plimsoll's blocks.** So the lead over it came from the
encoding, which halves the bytes, and not from the store. The peers neither check the batches nor keep a watermark.

## The steady state

333 hosts send 50,000 events a second, with ids, labels, 200 ms of clock skew and one-second windows.
Commit `26fea0f`, with seeds 32301 to 32303, taking turns with and without `--tls`:

```sh
go run ./cmd/plimsoll sim workloads/peak.yaml --host-dir /dev/shm --seed 32301
go run ./cmd/plimsoll sim workloads/failover.yaml --host-dir /dev/shm --seed 32301
```

| | Goal | Without TLS | With TLS |
| --- | --- | --- | --- |
| From a window's end to its committed bill, p99 | 1 s | 406 ms (426) | 399 ms (410) |
| The slowest of all 360 windows | | 426 ms | 412 ms |
| From due to landed, p99 | 50 ms | 39 ms (39) | 39 ms (39) |
| CPU of all three replicas, for a million events | 30 s | 28.0 s (29.7) | 29.2 s (29.8) |
| Bytes for an event on one replica, after two minutes | 29.5 | **29.6** (30.2), **missed** | **29.8** (30.2), **missed** |
| Largest replica | 1,024 MiB | 708 MiB (711) | 712 MiB (712) |
| Biller | 2,048 MiB | 185 MiB (186) | 184 MiB (189) |
| Elections without a fault | 0 | 0 | 0 |
| Longest stop of the watermark when the leader is killed, frozen and cut off | 1.5 s | 915 ms (916) | 754 ms (919) |
| Elections for those three faults | 3 | 3 (3) | 3 (3) |

The goal for bytes is half of a peer's 59, which was not measured again here. The figure includes the open segment, which is
[not yet packed](11-packing.md) and adds up to 7 bytes in so short a run. [The journal](06-steady-state.md) says where the CPU goes.

## Against the first version

The tag `baseline` is the first version that ran end to end, with row batches over gRPC. It took turns with a
later commit, without TLS. Both workloads were cut to `duration: 15s`, and `mass-return` to `span: 20m` (54 million events)
and `window: 10m`.

| `mass-return`, seeds 32401 to 32403 | `baseline` | `26fea0f` |
| --- | --- | --- |
| Billed and closed | 4.6 s (4.9) | 0.81 s (0.88) |
| Live p99, from due to landed | 133 ms (144) | 39 ms (42) |
| Largest replica | 1,798 MiB (1,874) | 554 MiB (613) |
| Biller | 1,810 MiB (1,814) | 674 MiB (697) |

`peak` was compared on the older commit `88c1396`, and has not been compared again:

| `peak`, seeds 9201 to 9203 | `baseline` | `88c1396` |
| --- | --- | --- |
| CPU for a million events | 71.9 s (75.9) | 35.7 s (37.6) |
| Bytes for an event, after 15 s | 113 (113) | 62 (62) |
| Time to close, p99 | 598 ms (598) | 618 ms (717) |
| Live p99, from due to landed | 37 ms (717) | 36 ms (1,098) |
| Largest replica | 210 MiB (211) | 339 MiB (339) |

## Noise

The virtual machine had neighbours. The hypervisor reported how long its cores waited for real ones, in all.

| Runs | Core-seconds waited, by seed |
| --- | --- |
| Six hours without ids: Plimsoll; PostgreSQL | 47, 12 and 6; 13, 3 and 4 |
| One hour with ids: Plimsoll; PostgreSQL | 76, 2, 5, 32, 5 and 3; at most 1 |
| `peak` | At most 2 |
| All seven systems | 14 in all |
| `peak` against the first version: `baseline`; `88c1396` | 521, 82 and 60; 375, 96 and 6, with other runs included |

It was not recorded for `failover`, the interfaces, or `mass-return` against the first version.

Each three seeds of the mass return had a new virtual machine, and the first run on it was the slowest for both systems.
That run was always without TLS, which is why the worst cases can look better with it. The disk test gave 800 to 920 MB/s before
Plimsoll's first run, and over 2,200 in the later rounds.

## One agent

These are events saved a second, with ids, on commit `26fea0f` and an otherwise idle 32-core EPYC virtual machine.
They are the median and the worst of `go -C bench run ./interfaces --data ids --events 30000 --no-backlog` on seeds 32501 to 32503,
at its larger size.

| Way in | Events a second |
| --- | --- |
| Go, 8 writers of 1,000 | 1,350,000 (1,239,000) |
| HTTP, 4 clients of 1,000 | 717,000 (692,000) |
| HTTP, 1 client of 1,000 | 334,000 (307,000) |
| The same as CloudEvents | 264,000 (244,000) |
| HTTP, 64 clients of 1 | 38,000 (35,000) |
| `append` | 317,000 (294,000) |
| `append --input cloudevents` | 239,000 (227,000) |

One client waits for each batch to be parsed and synced, so a bulk load is quicker from several. One request at a time is
parsed on four cores, if it has a `Content-Length` of 32 KiB or more. At the smaller size, where
the 3,000 single requests include opening the connections, they give 28,000 (24,000), one client of 1,000 gives 264,000 (241,000) and Go gives 1,085,000 (802,000).

On the 1.5 million events that the agent then holds, `journal verify` reads 8.8 million a second (8.2)
and `journal dump` prints 3.0 million (2.8).

The [kind of data](../bench/README.md#the-interfaces) matters. These are from one run each, on four cores of the busy machine:

| Way in | `plain` | `ids` | `odd` |
| --- | --- | --- | --- |
| Go, 8 writers of 1,000 | 1,990,000 | 1,580,000 | 290,000 |
| HTTP, 4 clients of 1,000 | 579,000 | 437,000 | 177,000 |
| `append` | 319,000 | 232,000 | 110,000 |

## One reader

These read 1.8 million recent events with ids from a real cell, on commit `26fea0f` and an otherwise idle 32-core EPYC
virtual machine. They are the median and the worst of three runs of
`go -C bench run ./interfaces --data ids --events 30000 --no-backlog`, on seeds 32501 to 32503 and at its larger size. `read` writes to a pipe.

| Read | Million events a second |
| --- | --- |
| Go stream, 8 decoders | 30 (27) |
| JSON pages of 10,000; of 1,000 | 2.7 (2.7); 1.6 (1.5) |
| `read` as JSON Lines | 3.3 (3.3) |
| `read` as CSV; CloudEvents; Parquet | 4.1 (4.0); 2.6 (2.5); 2.0 (1.9) |
| Scanned by `read --sandbox`; `--tenant` | 13.9 (12.7); 12.0 (10.1) |

With a new sandbox on every event (`--data odd`, 6 million events), one run on 18 cores gave 15 for the Go stream, 1.3 for pages of
10,000 and 3.3 for JSON Lines. `read` then took 600 MiB, or 1.2 GiB for Parquet.

`go test ./reader -run '^$' -bench .` reads a backlog's large blocks over loopback from a log in
memory, so it measures the reader and the encoders, and not a replica's disk. Three runs on the same commit and machine:

| Read | Million events a second |
| --- | --- |
| Go stream, 8 decoders; 1 decoder | 509 (492); 149 (133) |
| The same with ids and labels | 81 (80); 87 (82) |
| Live batches of three events, 8 decoders; with ids and labels | 19 (18); 11 (11) |
| Export as JSON Lines; CSV; CloudEvents; Parquet | 12.2 (11.6); 11.3 (10.6); 13.0 (11.9); 2.5 (2.5) |
| JSON pages of 1,000; 10,000; 100,000 | 2.3 (2.1); 4.4 (4.3); 4.8 (4.7) |

With ids, one TCP connection is the limit: it carries 1.6 to 2.5 GB a second on loopback, and an event takes 20 bytes.

## Builds for separate machines

The runs that [Scale](341-the-figures-of-three-releases.md) still lists had these commits and seeds.

| Run | Commit | Seeds |
| --- | --- | --- |
| `mass-return-full`, `fleet-10x-cell`, `one-big-cell` | `fc6acb9` | 48211, 48212, 48213 |
| `fleet`, with the faults from outside | `3e1b33e` | 48214 |
| One cell of `fleet` alone; 16,000 hosts on one machine | `c58873c` | 50101 and 50102 for the first |
| `soak` | `eb8b56c` | 30112 |
