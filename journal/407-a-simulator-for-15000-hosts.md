# 407: A simulator for 15,000 hosts

**Problem.** `big-cell` has 15,000 hosts and a million events a second. On one machine of 32 cores, the simulator's host processes had up to 15,500 threads, and the load average passed 1,000.

## Changes

They were measured together, and not each by itself, except where a figure is given.

| Change | Why |
| --- | --- |
| A host asks for one tenant's grant. | It listed all its grants for each take, in order to time the wait. A host of `big-bill` has thousands. |
| A process of hosts gets twice its share of the cores as `GOMAXPROCS`, and opens a few journals at a time. | Go never ends a thread. Opening 200 journals at once left 43 to 159 threads in a process, and now leaves about 12. |
| The hosts' CA, receipts and spools are under `--host-dir`. | The CA syncs a record of each certificate, and did that on the replicas' disk. |
| A batch's holds are taken side by side. | One after another, each waited for its sync while the first held the watermark. On four saturated cores the watermark fell 14 s behind, held by holds. |
| The ledger charges a run of renews as it goes. | It kept every step up to the next take, about 38. It now keeps about 4, and a sandbox takes 200 bytes. |
| Latencies and stamps are handled once for each batch. | They took two locks and three readings of a clock for each event. |
| Appends cannot be cancelled. | The commit then needs no goroutine. A real agent still pays for one, so `hosts.cpu_s_per_million` is a little below an agent's. |
| Neighbouring hosts' turns are scattered. | The 200 hosts of a process had their turns within 3 ms, and queued for its thread. This came after the comparison below. |
| The bills are read on every core, a span of windows each. | `big-bill` has tens of millions of rows and lines. |

A replica's CPU and bytes are now taken at the last close. Before, they were taken after a second biller had read the whole log. That overstated the CPU, and gave packing extra time to lower the bytes. So with `grants`, neither figure compares with those of 0.3.0's simulator.

## Figures

A quiet AMD EPYC of 32 cores ran `big-cell` under TLS for 30 s, three times with each commit, alternately. It had no faults and none of the new keys, so every host had grants. Each run was interrupted 4 s after the load, and was not checked.

| | da43e435 | 8dc56cea |
| --- | --- | --- |
| The hosts' threads | 10,829; 15,210; 15,506 | 953; 927; 987 |
| Their memory, GiB | 21.3; 21.7; 22.3 | 18.1; 18.4; 18.4 |
| Their CPU-s, with the start | 1,283; 1,145; 1,128 | 937; 825; 773 |
| The replicas' CPU-s | 254; 289; 266 | 317; 334; 340 |
| Millions of events landed, of 30 | 0.5; 2.0; 2.7 | 2.5; 9.1; 12.9 |
| Seconds until all had enrolled | About 23, 20 and 21 | 12.3; 10.8; 9.6 |

**So one machine still does not hold `big-cell`.** A shared machine of 32 cores saved 99.6% of 400,000 events a second from 6,000 hosts, through a failover and the destruction of 1,000 hosts. The checker took 0.5 cores there, and its one serial stage 0.14.

## What a host still costs

Hosts took 21 to 30 µs an event, at 17 events a commit. These are shares of one profile of 600 hosts, half with `--ack landed` and half with grants.

| Where | Share |
| --- | --- |
| `Producer.Append` | 35%: `AppendCall` 9, encoding the record 8, writing it 6, finishing the commit 6 |
| Shipping | 21%: reading the journal and encoding again 7, sending 5.5. With grants on all hosts and saturated cores, it was 33, of which encoding again was 20. |
| Receiving | 6% |
| `tend` | 8%, half of it in `Mend` |
| Go's scheduler | 8% |
| The simulator's traffic, hashes and ledger | 13% |

Nearly idle, 1,000 hosts take 0.24 cores. `Mend` and its `statx` calls are 18% of that, reading the certificate files again 16%, and `writeMark` 11%, mostly for JSON.

After 35 s a host had 0.5 MB of live heap. The table of retry ids was 26% and growing, the list of sandboxes 10%, and the simulator's own data about 30%.

## Tried and dropped

Running the hosts at niceness 15 should keep the leader's loop from competing with them. In two pairs of runs with 1,875 hosts on four overloaded cores, the leader then dropped 939 and 935 healthy hosts, against 637 and 416 without it. The machine was very noisy, and no run finished.
