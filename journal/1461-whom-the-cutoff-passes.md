# Whom the cutoff passes

**Problem.** A window should be cut within about 3.5 s while hosts come and go, and no healthy host may be named in a bill.

**First plan: the frontier's rule.** That passes any host which is not connected, at once, and any with a backlog or that waits for room. It would name a host for a reset connection, and every host of an overloaded cell.

**Choice.** Nobody is passed for less than 2.5 s of lag. A passed host stays so until it is healthy. Any other is passed only for a cause of its own, and not while the leader's commits are slow or hosts queue for handshakes. Late bounds on open connections count as the host's own only if at most a quarter of the hosts have them.

The simulation, with faults only of replicas and the network, changed the waits.

| Rule | Seeds that passed a healthy host |
| --- | --- |
| A new leader waits 4 s; any silence of 2.5 s counts | 4 of 200. One host spent 2 s on each of two dead idle connections. In three, every host was cut from the leader and took up to 3.3 s to be carried by a follower. |
| A new leader waits 5 s; a leader that heard nobody for 1.5 s waits 4 s | 1 of 600. That host had filled its journal, and said so. |
| The same, with that host excused | 4 of 1,000. Each host had left a leader in trouble, and met a dead replica. |
| 5 s for any host that fell silent while the leader was new, overloaded or heard nobody | 6 of 1,500. Three were judged just after their welcome, or for credit that was still on its way. Three met dead replicas. |
| Also a second after each welcome; no backlog counts as the host's own; a commit of 0.4 s counts as trouble; two dead replicas in turn are excused | 1 of 1,500 (seed 402). The leader was cut off too briefly to notice, and the host that left it met a dead replica. |

The check first called every host healthy. It now excuses one that was down, had filled its journal, was left unanswered by two replicas in turn, or whose link was thin or lost a fifth of its packets. Such a host cannot be told from one that is cut off, which must be passed by then. A host spends 2 s on each replica that does not answer. It could spare itself that by trying two at once. For the same reason, a leader that loses packets may pass a host whose message is lost four times running. That is not measured.

On real processes, `never-whole` was cut down to one cell of 100 hosts and 2 s windows, on three shared cores. Up to 33 hosts were cut off, killed or paused at once, and the leader was killed. The slowest of 43 closes took 2.5 s, and no healthy host was passed. That is one run.

**Cost.** The first version judged every late producer for every entry, which is all of them in an overload. It now judges only those that would lower the result, at most every 20 ms, or 15 µs for each producer. With 15,000 hosts, `BenchmarkChoosingTheCutoff` takes 0.1 ms when all are late, and 0.3 ms with a third away, on a shared machine. A cell whose watermark is within 2.5 s judges none.

## Pacing a return

A biller reads the log in order. A cell lands a return at about 46 million events a second, so a slower biller would reach the next cut only after most of that return.

| Option | Why not |
| --- | --- |
| A fixed rate | It is too slow for one biller, and too fast for another. |
| A pause before each window's end | It does not know how far behind the biller is. |
| A pause while the oldest unread entry is 0.5 s old | Each burst runs at the cell's speed. By arithmetic, a biller of 16 million a second is then up to 2.2 s behind. |

So the biller says where it is ten times a second, and the leader allows as much unread backlog as the biller read in the last 0.6 s. In the test's model, billers of 2, 16 and 45 million events a second stay over 98% busy, and no entry waits over 0.51 s. One entry lands every half second in any case, and a silent biller holds nothing back.

Passed hosts' backlogs also get credit last. Otherwise a live host with a large backlog would hold the cutoff for the whole return, as the oldest bounds go first. Neither rule applies unless a database has recorded `--close-at cutoff`.
