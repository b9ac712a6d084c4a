# 1480: hosts are read and answered in rounds

**Problem.** Each host's connection had a goroutine, and each message woke it, then the loop, then a writer. A message cost the leader about 70 µs, and 15,000 stacks were scanned at every collection. [414](414-the-leaders-loop-and-sockets.md) had declined an epoll loop, because it seemed to need a second way through TLS, the memory budgets and the simulator's faults.

**Choice.** `poll.Socket` lies at the bottom of the stack, under the faults and TLS, and only changes how a read waits. A connection with nothing to read is *parked*: its descriptor leaves Go's poller, and its goroutine ends. One goroutine reads all that have bytes, and takes on helpers as a round lasts. Anything but a whole message of up to 16 KiB goes back to a goroutine and the old code, so backlog, budgets and hellos are as they were. Writes never wait, so the outbox's growing pool of writers is gone. Followers serve their relayed hosts in the same way.

| Option | Why not |
| --- | --- |
| A fixed share of the sockets for each worker | A small cell would wake several threads, and a busy one could overload one. |
| Poll on each beat only | It adds up to 25 ms to a waiting append, and wakes an idle replica. |
| Leave the descriptors in Go's poller | It wakes a thread for each packet, though no goroutine waits. |
| Read large messages in the round too | A return's decryption would delay live batches. |
| Take a hello in the round | It would save about 15% of a reconnection's 0.4 ms, and the connection's role would need a lock. |

## Figures

All are under TLS. Those of one machine are of five shared cores, where equal runs differ by up to a fifth.

| | Before | After |
| --- | --- | --- |
| `peak` for 25 s, CPU-s a million | 11.1 | 8.9 |
| 6,000 light hosts with 8 events a second each: the leader's cores | 1.17, 1.17 | 1.14, 1.08 |
| The same: the leader's switches of thread a second | 2,850, 2,750 | 1,180, 1,630 |
| The same: the slowest close, in seconds | 2.6, 1.2, 1.9 | 1.3, 1.0, 1.2 |
| 36 million events return, seconds until billed | 9.0, 7.5, 8.3 | 6.9, 8.9, 8.0 |
| `big-cell` with no grants on 13 machines, one profile of 30 s: the leader's cores, and its loop's | 3.2, 0.59 | 2.9, 0.47 |
| The same: the followers' cores, with whatever packing fell in the profile | 2.5, 1.4 | 1.7, 1.1 |

**The gain in a busy cell is far less than the prototype suggested.** Under load Go already batched its wake-ups. What is left of a small message, about 55 µs:

| Part | Share |
| --- | --- |
| System calls, with the receiver's half of loopback | 34% |
| The loop | 22% |
| TLS, framing and protobuf, both ways | 25% |
| Checking a few events | 5% |

The roofline is one read, one write and two records of TLS, about 22 µs on these cores. The profile above that is flat, and is cache misses: a connection is some twenty objects, and each costs about 0.4 µs when it is cold. The prototype had three. Fewer messages would gain more than a flatter connection.

In `big-cell` a third of the leader is checking events, and two fifths of one follower is packing. Numbered blocks would remove both. The hosts have sent their last bounds after 0.6 s, and the window is sealed after 1.1 to 1.4 s. That gap vanishes with a sixth fewer hosts. The likely cause, untested, is that the close flushes half a second of paced events into links that are two thirds full.

## Smaller steps

| Step | Gain by itself |
| --- | --- |
| The loop is woken once for a round, and takes hosts' messages for as long as its last turn worked | Not measured apart. It keeps a costly turn from starving the hosts: see [bug 3580](bugs/bug-3580-a-stall-overloaded-a-large-cell.md). |
| Bounds in a flat array, and one look-up for a landing | The heap was 2% of the leader and 5% of a follower. |
| Pulses and periodic work keep to the process's beat | An idle replica switches threads 1,100 times a second, and not 1,650, and takes 6% of a core, and not 9%. At `peak` the CPU did not change beyond the noise. |
| The last bounds are spread over 7.5 µs a host, and not 20 | In `big-cell`, nine in ten are sent after 400 ms, and not 510. Some spread stays, since the loop needs about that long and a lost packet costs 200 ms. |

**What failed.** At `peak`, a timer slack of 0.5 ms halved a follower's switches, and one processor cut them by a quarter. Neither saved a tenth of the CPU, and both would delay the loop behind a sync.

**Wrong guesses.** Reading the memory limit was thought to stop the world, and does not. The first flat array built a heap of all the producers for each entry in a stall, which was a fifth of the cost of proposing. It now finds the lowest first.
