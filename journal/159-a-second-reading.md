# A second reading of changed tests

Several checks were loosened, or written to fit, by the author of the change that they judged. Each was
read again by someone else.

| Check | Finding |
| --- | --- |
| The scrub's test flipped a fixed byte, "as a random bit may lie in no entry" | **That hid a real fault.** In 13 of 40 seeds an entry was unreadable, and 200 s later nothing had noticed. A pass ended only when a call began past the end of the log, and a busy log always has more. So the scrub followed the tail for ever, and never read what lay before its random start. The first release has the same code. The test flips a random bit again, over 20 seeds. |
| The simulator let a host that was ever killed move any event | Too loose. Only a move to the dead process's ceiling, within 1.5 s of the start, is excused now. |
| The audit let any stamp be lifted by 2 s | Too loose, and already mended: it needs a crash just before. |
| One wrong clock excused any seed that might add or remove a replica | Too loose. It takes two now. Before that, 505 of 1,500 seeds counted as misled beyond detection, of 718 with a wrong replica clock. Such a seed checks no true time from then on. The main cause stands: a replica that has ever rebooted counts as having lost the time, even if it has agreed on it since. |
| An election on slow disks may take 11 syncs | The count is right, and is not "a few", so the test now has the number in its name. The worst run was allowed twice the limit, and now four syncs more. Putting off the manifests would only move five syncs to the next entry. Overlapping them needs concurrency in the log, and is not built. |
| A biller outlasts a read-only database | It passed without the fix. Deleted, as the test of one session does not. |
| Behind a NAT, a replica that is added later can be reached | Sound. No client can reach a replica for which it has no address, and the replicas that it was given stay hidden. |
| A rolling restart may stall for the absence and 4 s | Sound. The design needs 3.25 s of that, and stalls that added up would take 8 s more. Ten runs stood still for about 3.0 s. |
| A carry is measured by its segments alone | Sound. So is the total that it is compared with. |
| [A replaced voter is dropped at once](136-a-replaced-disk-leaves-at-once.md) | Sound. With five replicas, the three that synced the removal include one of any two reporters. A replica can learn the roster from a peer's greeting without holding the entry, but it cannot lead until it does. So the case that the argument leaves open ends in a stall. |

## Two seeds

Both failed at 254a02c. In 221665 a start met a damaged page of ids, and asked for the restart that it was
itself; it now rebuilds them at once. In 210537 the checker was wrong. A host retired, an earlier backup was
restored in place, saved events while cut off, and was wiped. All that is left is a retired epoch and a
new disk, which is the [second case that leaves no trace](../docs/reference/limits.md). The
checker knew that case only for block-level clones.

## Small errors that added up

To test the [horizon](158-a-horizon-for-small-stores.md), 4,000 seeds ran with every store small. One landed an event 8.9 s
from its true time. A spell's shift is worked out from the next one's, and a shift within `--max-skew` is
taken as none. So a clock that came back in steps of a few seconds passed each error on, and the events of a
right clock were moved by their sum. Whether to leave a spell alone is now judged by the newest time of its boot.

## A window query on slow disks

It had a fixed 2 s. Simply leaving the limit to the replica was wrong too: a follower whose disk had hung
for 30 s would have kept the caller for a minute. It now waits only if the other disks are about as slow.
