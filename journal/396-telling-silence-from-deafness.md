# 396: telling a host's silence from the leader's deafness

**Problem.** A needless drop loses nothing, but it moves events and marks the bills. A leader hears nothing from a healthy host when the leader is new, paused or behind, or when the link is bad. A zone's dead hosts must still go within 7 s, or 12 s if the leader dies too.

| Cause | Measure | How it showed |
| --- | --- | --- |
| A new or woken leader | An unheard host gets 2.5 s more, and a second beyond the last first arrival of any other. | With `--fence-after` alone, 1 of 300 seeds dropped a host that had first tried a dead replica. |
| Several dead replicas in turn | Such a host waits 1 s, not 2 s, for an answer to its hello, and backs off for at most a fifth of `--fence-after`. | 1 of 1,500 seeds, with three timeouts in a row on a bad network |
| Queues before the core | A canary passes through the handshake queue, the memory budgets, the decoders and the loop every 200 ms. After a second with no pass, or a commit as slow, nobody is dropped for 3 s. | By reading. One look at a queue's length would excuse a busy cell for ever. |
| Starved hosts, or a saturated network | If one host in 200, and at least four, break a silence of 2 s within 3 s, nobody is dropped for 3 s. Dead hosts never count towards that. | With 1,875 hosts and their cell on four busy cores, 551 healthy hosts were dropped and the slowest close took 51 s. With this rule none was, and it took 18 s. That is one run each, and the machine was busier in the first. |
| TCP that backs off in one direction | The leader ends a connection half way to the drop. The refusal travels in the direction that works. | By reading: the host still hears heartbeats, and sees nothing wrong. |
| A refused host | Its hello counts as word from its own epoch. Only a refusal for lack of room spares other hosts. | Counting every epoch that a hello names let a clone keep its dead original in the minimum. |

Hearing a host costs nothing. Each host has one entry in a queue of deadlines, and is looked at about twice in each `--fence-after`. An entry takes up to 1,024 drops.

A host that cannot get one message through for `--fence-after` is dropped, however healthy its machine is. No leader could tell it from a dead one.

## Figures

One run of `plimsoll sim --tls`, on one shared machine of 32 cores with a load average near 60. It had 7,500 hosts, 6,000 of them with `--ack landed`, 60,000 events a second and 10 s windows. Journals were in memory, and replicas on disk.

| | Result |
| --- | --- |
| Slowest close when 2,500 hosts die just before a window's end | 5.05 s |
| The same when the leader dies with them | 8.22 s |
| Append from its call, p50 and p99 | 26 ms and 72 ms |
| Healthy hosts dropped | 0 |

A second run, at a load average near 140, gave 6.13 s, 8.09 s, 114 ms and 688 ms. A third, with every rule above, gave 5.05 s, 8.03 s, 28 ms and 181 ms. Neither dropped a healthy host.
