# Slow is not dead

## The problem

With one follower's syncs at 0.5 s, the death of the leader left a cell with no leader for good. A
campaign lasted 400 to 800 ms, and a vote is two syncs in a row, so each campaign threw away the vote
that the last one had asked for. The same mistake was in five more places: a welcome had 2 s, a block
30 s, a round of a query 200 ms, a dial between replicas 1 s, and a slow leader handed over to a disk
that was no better. No seed could see any of it, since the simulation ended every fault before it
asked for progress.

## Elections

We could scale the timer by the measured write time, or stop it while a write is under way. Scaling
needs a guess at how many syncs an election takes, and makes every replica wait for the worst. We did
not build it. Stopping needs no guess, and changes nothing on quick disks. Replicas already report to
each other ten times a second, so they now say whether they are writing, and how long a write takes.

It took five drafts to say which writes count.

| Draft | What went wrong |
| --- | --- |
| Only a term or a vote | Answers to pre-votes wait behind entries too. Two campaigns were released by the same sync, and split the vote in both traces of equal disks: 13 syncs to a leader. |
| Any write | The slow replica won as often as the quick one, and then handed over: 8.2 s at the median, not 4.9 s. It now lets a much quicker one go first. |
| Others' writes, only while no majority is idle | With five replicas and a split vote, three were idle while the deciding vote was being saved. One campaigned again, and deposed the winner, for ever. Two of 40,000 seeds found it. |
| Every disk that is about as slow as the majority's (e40f441) | A dead leader's last report is usually of a write, and counts for 500 ms. A healthy failover went from 520 to 535 ms at the median, and from 770 to 1,105 ms at p99. The test's limit of 1.7 s did not notice; a comparison did. |
| The same, but never the leader's | It stands. Over 1,500 seeds a healthy failover is 520 ms and 770 ms, as in the release. |

A disk that has hung is not waited for if the others are enough, and for 30 s at most if they seem not to be.

Until a new leader has committed, on the simulated clock, over 50 seeds
(`go test ./internal/store/consensus -run SlowDisksElect -v -seeds 200`):

| Syncs of the survivors | Median | Worst |
| --- | --- | --- |
| 0.5 s on one of two | 4.9 s | 8.7 s |
| 0.3 s on both | 3.7 s | 4.0 s |
| 2 s on both | 21 s | 26 s |

Real processes took 7.7 s and 3.2 s for the first two rows, in one run each on a busy machine. The
release had no leader after a minute. We had counted seven syncs, and there are eleven: the first entry
of a term takes five, as it replaces both manifests. Those and the two copies of a vote could overlap.

## Distance

Raft counts ticks, so one rule covers heartbeats, campaigns and the leader's check of its majority: a
tick is at least an eighth of the round trip to a majority. Up to 200 ms nothing changes. The round
trip is the shortest of the last eight, since a pause lengthens a few. A replica must still accept a
connection within a second, so that is as far apart as real ones can be.

A query's round was given up when the next began, 200 ms later. Now any round that began after the
query confirms it. A query that was passed to the leader is asked again when this replica stops
following that one. With the leader frozen, it was answered in 0.47 s, where the release failed after 3 s.

Through proxies that put 800 ms between real replicas, the release never elected a leader. Now the leader
answers a query in 0.8 s, and a follower in 1.6 s. A window query still has a fixed limit of 2 s.

## Hosts

The leader sends an empty message every 500 ms to a host whose welcome waits for a commit. So the host's
limit is on silence, and a frozen leader is left as soon as before. The store's limit is likewise on a
pause within a block, and bytes that arrive count as word from the host.

On a thin link the store's heartbeats come in bursts, since TCP's acknowledgements queue behind the
host's own blocks. The host allows more silence after a connection that ended with blocks in flight, and
takes that back at the first prompt landing.

One run each, through a token bucket between two network namespaces, polled once a second:

| Link and backlog | Release | Now |
| --- | --- | --- |
| 128 kbit/s, 540,000 events | 175 s, `unreachable` in 96 of 170 polls | 180 s, in 1 of 175 |
| The same, with a queue of 3 s | 185 s, in 104 of 180 | 186 s, in 1 of 181 |
| 16 kbit/s, 20,000 events | None landed in 220 s | 118 s, in 3 of 116 |

The link is full either way. A slow block keeps its share of the leader's 96 MiB for large messages
until it has arrived, so enough slow hosts can make others' backlog wait. We have not measured that.

## In the simulation

One seed in six now ends with disks or links that stay slow, while the leader dies and a host restarts.
Four planted bugs, each a fixed timeout put back, fall at seeds 1 to 79.
