# The big cell on separate machines

**The question.** One machine of 32 cores cannot run `big-cell`: its 15,000 hosts take about 20 cores, and starve the cell and each other ([407](407-a-simulator-for-15000-hosts.md)). So nobody knows how soon that cell closes, what its replicas cost, or whether the slow failover after a cut and the drops of healthy hosts belong to the product or to the starved machine.

The smallest set of machines that answers it has 8 cores each: three replicas, the biller, the checker, and six for the hosts, which should then be about half busy.

## The run

One run of the whole workload, at commit `66ff6b9c` with seed 5501, under TLS. The machines were AMD EPYC virtual machines 2 ms apart, whose network took up to 0.85 of the leader's cores. Replicas synced to disk, journals were in memory, and the biller used SQLite. BBR was not available.

**The run counts.** All 351,677,020 saved events were billed once, with exact lines. 99.99% of the healthy hosts' load was saved. 2,504 hosts were dropped, and none of them was healthy.

| Figure | Result | Goal |
| --- | --- | --- |
| Steady close | 4.6 s at the median, and 3.1 to 5.5 s from the third window to the first fault. The first window took 18.9 s. | 1.5 s |
| The leader killed; frozen; cut off | 6.2; 9.3; 16.3 s, with one election each | 3 s |
| 2,500 disposable hosts destroyed | 8.4 s | 7 s |
| Free tenants closed within 5 s of a window in a reboot | 33% | 99% |
| Replicas' CPU for a million events | 10.0 s | 3 s |
| Bytes an event, with the segments that wait for a volume | 44.6 | 25 |
| Memory of a replica; of the biller | 2,142; 6,769 MiB | 2,048; 8,192 |
| Landing p99; a waiting append; a new grant | 3.2; 0.93; 1.5 s | 1.2; 0.1; 0.1 s |
| 15,000 hosts enrol | 8.4 s | |

## What it shows

- **No machine was full.** The leader took 4.6 cores, each follower 2.5, and the biller 3.0. The hosts' machines were 60% busy. So the steady close is mostly waiting.
- **The watermark was often 2.3 to 2.8 s behind, with no fault.** It was reported as stalled 51 times by `backlog` and 41 times by `hold`, each time by a single host. The cause is not known. Appends had a p99 of 2.1 s and new grants of 1.5 s, so one suspect is a host that waits for grants while it has a hold.
- **The biller's stages run one after another**, as [388](388-ten-million-sandboxes.md) describes. After three hosts rebooted, it needed 20 s more to be level, although it had already closed nearly every tenant.
- **The slow cut belongs to the product.** The election ended 1.4 s after the cut, but the watermark stood until 14.7 s after it. A replica ran out of descriptors 5 s after the cut. After the freeze, the election alone took 2.5 s, probably through the grace for a busy leader.
- **CPU**, from a profile of 20 s, in cores. On the leader, reading hosts' messages took 2.1, of which checking blocks was 1.0. Its loop took 0.5, acknowledgements 0.45, packing 0.45 and the collector 0.45. On a follower, packing took about 1.4. Checking, packing and the biller's decoding all parse each event's shape, so shapes that the host numbers are the next thing to try.
