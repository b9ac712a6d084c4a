# More paths for a return

**Problem.** Between our machines one path carries about 100 MB/s, and a return crossed the leader's path to each follower. A program that only sent and synced blocks got 93 to 100 MB/s that way,
192 to 227 when each host sent to any replica, which relayed, and 260 to 315 when each host sent to every replica. [An earlier entry](73-backlog-between-machines.md) had rejected both, while the biller was the limit.

**We could get no separate machines for this work.** Every figure below is from `bench/paths.sh`: network namespaces on one machine, with 20 MB/s between each pair and 60 into each replica. That same program gets 19, 55 and 58 MB/s there.
[Real machines](212-a-return-on-separate-machines.md) came later.

## The design

A host copies each block to the followers, which report its SHA-256. The leader leaves a reported block out of its append, and the follower puts it back before Raft sees the entry. The log, cursors and repair are unchanged.

- **A miss needs no message.** Both sides forget a digest when they use it. A follower that lacks a block drops the append, and Raft's next is whole.
- **The leader waits for copies, not the follower.** A follower that waited would hold up the live entries behind that append.
- **Copies are on trial.** They multiply a host's upload, so they are asked for only when backlog queues for the log, and kept only while more lands.
- **Backlog pauses for a follower that stumbles.** The log now grows faster than the leader can send it, so one that fell behind would never catch up. A really slow one is left behind, further than before: if another replica then fails, commits wait for it.

## Results

25 million events with ids, 507 MB, under TLS; seconds until billed. All passed the checker. The machine was busy (a load of 55 to 100 on 32 cores), except for the figures marked *.

| Scenario | Before (`2f299f2`) | Fan-out (`a63bf4c`) | Relay (`7e4e08a`) |
| --- | --- | --- | --- |
| `plain` | 26.8*, 26.9 | 13.0, 14.9, 10.8 | 15.6, 12.5, 12.4 |
| Its live p50; p99, ms | 211 to 213; 420 to 500 | 115 to 132; 436 to 561 | 96 to 130; 549 to 684 |
| `follower-dead` | 26.8* | 10.8 | |
| `follower-slow`, at 7.5 MB/s | 27.5* | 17.5 | |
| `hosts-thin`: a sixth of them share 5 MB/s | 26.9* | 20.0 | |
| `leader-killed` at the peak | 27.7* | 13.7 | |
| `five` replicas | 27.5 | 11.4 | |
| `disks-slow`, 100 ms a sync | 27.0 | 12.2, just before that commit | |

The ceiling is 8.7 s. Once copies flow, the log grows at about the cap; the first two or three seconds go on connecting, and on the trial without copies.

**Relay could not be told from fan-out here**, and it spares the hosts' upload. We kept fan-out because its ceiling on real machines was a third higher, and because relay makes two thirds of the hosts reconnect, and
makes a host's speed that of the follower that it drew. If hosts' upload turns out to be the limit, `7e4e08a` is where to start.

## What went wrong first

| Seen | Cause | Change |
| --- | --- | --- |
| One run in two was no quicker than before, with misses and a stall of 4 s | Twice the credit filled the network, so copies came late and went whole as well. The misses were probably copies that had expired unreported. | Credit follows the rate: what lands in 80 ms, and at least what landed in the 250 ms that a block may wait. Followers report what they drop. |
| Copies were given up at once | Their trial ended while blocks without them were still draining. | It begins when those have landed. |
| Only half the blocks were copied | The first burst had marked hosts as thin, and others were being [carried](164-a-connection-to-every-replica.md). | Only slowness since copying began counts. |
