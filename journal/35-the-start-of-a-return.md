# The start of a return, and fresh pages

**Problem.** With ids a return was 1.7 times PostgreSQL, and its first sixth took over a third of the time. We
printed the leader's rate, sessions and watermark five times a second. The start had three faults, and none was in a profile.

Figures are for 162 million events with ids on 32-core EPYC virtual machines. [Performance](341-the-figures-of-three-releases.md) has the final ones.

## Two waits

| Seen | Cause | Change |
| --- | --- | --- |
| Hosts took 1.2 s to connect | A host passes over a replica that did not answer. After its own outage that was the leader, one time in three. | It forgets that if none had answered (`eb36f86`). All connect in 0.3 s. |
| The watermark stood for exactly 2 s in most runs | The connection that a host had given up delivered its last heartbeat as the new one opened, and passed for [a second copy](45-holds-and-copies.md). | One that hangs up as it breaks a silence does not linger (`d6fa550`). |

For the second we weighed a hello that names the connection it replaces. A clone with its memory would name its living
original. A cut of under 2 s still pays the wait.

## Fresh pages

For its first 1.5 s a return ran at 200 MB/s, and then at 520. Each replica filled 250 MB of new page cache before it reused any.

**Direct writes lost.** `fio` gave 2,900 MB/s against 1,400, and single runs on a busy machine agreed, so we built
them: whole pages direct, and the ragged ends through the cache. `674a92b` holds that. Taking turns on a quiet machine:

| Read in, by run | First | Then |
| --- | --- | --- |
| Through the cache (`a8e1991`) | 8.3 s | 6.2, 5.9, 5.8 s |
| Direct (`91f5a4c`, which also has the two fixes above) | 6.8 s | 6.7, 6.4, 6.5 s |

`fio` had never reused a page. A model of our own pipeline, which does, gave 750 to 1,120 MB/s through the cache, 460 to 660 that way,
and 510 to 720 with whole padded pages. Preallocating, and `RWF_DONTCACHE`, were no better. We take it that write-back
keeps several requests at the disk, and a direct write only one.

**Giving pages back sooner won**, narrowly. These are three runs each, after a first that the machine's neighbours spoiled:

| | Read in |
| --- | --- |
| Three segments stay cached | 6.5, 6.3, 6.5 s |
| Backlog is dropped every 100 ms | 6.2, 6.4, 6.5 s |
| And its segments are five times as long, which spares syncs | 6.7, 5.8, 6.3 s |
| And it is dropped every 15 ms: chosen | 5.9, 6.0, 6.3 s |

On a busy machine, whose free pages are colder, dropping after each sync gave 5.5 and 5.4 s against 7.0 and 6.8.

## Two beats

One [beat](06-steady-state.md) of 20 ms served neither goal. The leader now asks for a quick one while backlog lands, unless its
messages queue or its cell is large.

| Beat | `peak`: CPU-s a million; p99 | Within a return: median; p99 |
| --- | --- | --- |
| 10 ms | | 20 ms; 42, 45 and 48 ms |
| 20 ms | 25.8 and 27.1; 31 ms | 25 ms; 53, 70 and 50 ms |
| 30 ms | 22.2 and 21.9; 40 ms | |

We first chose 30, and any slow sync then took events past 50 ms. So it is 25. The gain in p99 did not hold on another machine, where runs with the
quick beat gave 51 to 76 ms and only the median fell. The model's commits alone have a p99 of 10 to 30 ms on such a disk.

## What remains

- The three replicas write about 1.7 GB/s together, to a disk that takes 2.0 to 2.7. Five sixths of those bytes are random ids.
- The first return on a new virtual machine is still half again as slow, or worse.
- Under TLS, live events wait up to 290 ms as 300 hosts shake hands. We blamed the leader's few processors and had it take eight times
  as many at once (`f2601c7`). The wait stayed, so the cause is not known.
