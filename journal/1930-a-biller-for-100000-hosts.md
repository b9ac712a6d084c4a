# A biller for 100,000 hosts

**Problem.** `big-fleet` has the events and sandboxes of `big-bill`, from fifty times as many hosts. With 8 GiB its biller ran at half of real time, and `BenchmarkFleet -sandboxes 10000000 -sandboxes-per-host 100` closed after 8, 23 and 38 s.

The garbage collector took 36% of the benchmark's CPU, and 45% on machines. The heap had been paced for sandboxes, which have no pointers. But each host has about 25 objects and 14 KiB, mostly for its numbered blocks. So the live heap was 7 GiB, a collection cost over 2 s of CPU, and one began after every 0.9 GiB or less.

## What changed

Shares are of the CPU or the garbage in the profile before. Few changes could be timed alone, since the machine was so busy that equal runs differed by a third.

| Change | What it removes |
| --- | --- |
| The heap grows by 2 GiB for each CPU-second of a collection. A large heap's limit gives way by up to a quarter, and not an eighth. | Nearly all of the gain. With 16 GiB the collector takes about 7%. An eighth had left a heap of 2.7 GiB only 0.2 to grow by, since the limit counts the runtime's own memory. |
| A fold's batches, a tail's pages and the tables of meters are reused. | Up to 30% of the garbage |
| The tables and trails of 16 small hosts are fetched into the cache together, and tables share their names. | Waits that were 5% of the CPU. This row and its two neighbours saved 6% in one pair of runs. |
| Adjustments are ordered by sorting their tenants, and sums are allocated in slabs. | A sort that was 3% on machines during a return. Not timed. |
| A stream's decoders keep the hosts' names, and not each of its pages. | 2 million of 11 million live objects on machines. Not timed. |
| A fold takes half of a cell's room for pages. | Reading that waited for a fold. The benchmark's two cells did not show it. |
| A biller whose pages have queued for 20 s counts as behind. | A pause of 3 s in each window, seen in a biller that was 15 s behind. One pair of smaller runs caught up too soon to show a gain. |
| A large fleet's provisional rows are not made anew after each short stall. | Up to 7% of the CPU after one. Not timed. |

`BenchmarkFleet/outage` has both cells down for the last 12 s of a window. These are its three closes, in seconds, from one run each. They lack the decoders' names, and the last two changes.

| Hosts; cores | `--memory`, MiB | Before | After | Peak, MiB |
| --- | --- | --- | --- | --- |
| 40,000; 4 | 6,500 | 16.9, 15.4, 3.3 | 6.9, 1.5, 1.6 | 4,460, then 4,221 |
| 40,000; 4 | 3,300 | 36, 37, 53 | 10.5, 1.9, 1.9 | 3,347, then 3,649 |
| 100,000; 8 | 16,384 | | 18.3, 15.7, 12.6 | 11,868 |
| 100,000; 8 | 8,192 | | 19.7, 24.0, 23.9 | 9,278 |

The machine was less busy during the first two rows' later runs, so those overstate the gain.

With every change, 100,000 hosts in 16 GiB closed after 16.2, 11.9 and 15.9 s. So 8 busy cores hold that pace, and regain little. `big-bill`'s 2,000 hosts in 8 GiB closed after 13.0, 2.3 and 2.3 s, on 3.6 cores and with a peak of 7,421 MiB.

**Cost.** A large biller whose `--memory` is too small exceeds it by more than it did, and warns of that.

## What was not done

- **Huge pages.** Folding mostly waits for memory, and these kernels give huge pages only on request. Asked for them, one found 124 MiB for a heap of 5 GiB, and nothing changed.
- **Rarer saves, or a later one after a takeover.** A restarted standby waits for the leader's next save, and otherwise bills a longer transcript. So either would bring back [bug 3960](bugs/bug-3960-a-large-biller-is-slow-to-catch-up.md).
- **Counting an inherited transcript's bytes.** A restart begins that count again, but the state is still saved within four minutes of the last save.
- **Giving up a silent cell's tail once the cell is back.** In that last run, one was still being stored 35 s after the outage had ended.
- **Overlapping the last slice and the staging.** [Decision 1742](1742-a-large-close-has-the-machine.md) says what that needs.

## What stands in the way

An event costs 3 µs at 100,000 hosts on that machine, and folding is half of it. A batch has five events, so only five of its reads wait for memory together, in each of about seven steps. Folding several hosts' batches step by step would overlap those waits, but every step's scratch space is for one batch. Abridging is a further tenth, since each leg names every sandbox again.
