# Lanes in front of slices

**Problem.** At ten million sandboxes and two million events a second, the biller used 2.7 µs for each event on the machine below, and 3.5 on an older one. The goals were 1.5 µs, 5 GiB, and a close within 1.2 s of the watermark. Three quarters of the events are plain renews. Each was decoded whole, hashed with SHA-256, unpacked twice, and joined to its sandbox through a pass over all the others.

## The choice

A trial had removed slices altogether. Its lanes bill each sandbox as events arrive, and the rules correct the contested names after the watermark. It needs 0.8 µs and 3.7 GiB, but has no trackers, early closes, live usage, spilling or recovery.

| Option | CPU for an event | Why or why not |
| --- | --- | --- |
| Lanes that bill ahead of the watermark | 0.8 µs in the trial, and perhaps twice that when whole | Checkpoints, standbys, early closes, the cutoff and `cell recover` all need the state at one time. Each would have to rewind the lanes by their trails. |
| Lanes that keep a quiet sandbox's renews across slices, until the Book asks | An estimated 0.2 µs less than the next | The Book and every preview would lock lanes. It gains nothing while the watermark lags. |
| **Lanes that hand over one renewal for each slice** | See below | A slice stays the one unit of consistency, and no stored form changes. |

So a take or a stop still goes to the rules, whose one pass over a plain history takes a tenth of its cost. The biller's README has [the path of a renew](../internal/biller/README.md#the-fast-path).

## What each change gained

These are CPU-seconds in profiles of `BenchmarkFleet/short`, for 65 to 70 million events. Each is one run on 7 cores of an AMD EPYC whose load was about twice its cores, so they are rough.

| After | Folding | Shards and renewals | All, with SQLite | For an event |
| --- | --- | --- | --- | --- |
| Nothing | 78 | 38 | 189 | 2.7 µs |
| The skimmer, renews in place, and numbered meters | 47 | 44 | 153 | 2.4 |
| The directory, and provisional rows from the lines | 48 | 32 | 126 | 1.9 |
| Fewer slices, hashed rates, and an index of forms | 42 | 25 | 107 | 1.7 |
| Numbered and shorter lines, and packed names | 47 | 22 | 100 | 1.55 |

The second row also has [streamed pages](1420-pages-go-beside-the-commits.md). The last slice and its rows took 1.0 s at first, and take 0.7. The heap's peak fell from 9.1 GiB mapped to 5.7 in use, mostly because it may now grow by only a sixth between collections. A million sandboxes give both windows the same fingerprints as release 0.5.0 does.

| Other cases, on the same cores | Result |
| --- | --- |
| `three-distant`, with PostgreSQL on those cores and a save in each window | Closes of 2.3 to 2.8 s, of which the commit took 1.0 to 1.5; 1.9 µs |
| The same within 6 GiB, when that meant slices of 3 s | A peak of 5.3 GiB, and 2.0 µs |
| `tracked-churn`: trackers, and lives of a minute | 2.2 µs; a close of 3.6 s |
| 100,000 hosts, with five events in a block | 3.1 µs, of which a fifth copies blocks; it fell 10 s behind while it shared its cores |
| `BenchmarkBacklog`, in windows of 10 s | 170 ns an event, awaited or passed |
| `BenchmarkWindow`'s backlogs, in windows of an hour | Folding is 5 to 25% slower, since each new name is hashed twice. With billing, the cost is within 10% of what it was. |

On separate machines of 8 cores, `big-bill` then took 1.8 µs an event. Its last slices took 0.6 to 1.1 s, and its commits 1.3 to 1.7 s.

## What failed, or was left out

- **The lean decoder alone gains little**: 230 to 290 ns an event against 290, of which zstd takes 110. Its gain is the hashes that it gives, which replace SHA-256 and the quoting of sets.
- **A cache of forms with one slot for each hash** missed on a quarter of 650 forms. An index replaced it.
- **Rates with no limit** made a million lines overshoot 256 MiB by 12. They now have a share of the memory.
- **Letting pages gather for 15 ms** before a fold, so that a worker's tables would change cores less often, gained nothing.
- **Two planted bugs changed no bill.** A track may take a renew after its lease, and a renewal may be joined before another arrival. The rules then ask for the hidden renews, so those two checks only save reading.
- **Huge pages** could not be judged: the kernel found only 0.9 GB of them.
- **Saving in the background** was not built. Renews change every shard in every slice, so a frozen copy would take 1.2 GB more. A save stops only the billing of slices, for 2 to 3 s, and is timed to miss a close.
- **A collector's reap of a much reused name** still reads its whole past ([bug 67](bugs/bug-067-a-reused-name-costs-more-with-age.md)). That needs a change to the rules' account of ended lives, and not to the engine.

## The roofline, and what stands between

| Part | CPU for an event | What would remove it |
| --- | --- | --- |
| Reading shapes, half of it zstd | 0.30 µs | Hosts that number their sandboxes. A track already has a number in its lane. |
| Finding and changing tracks, meters and the trail | 0.30 µs | The same, for the finding |
| Renewals | 0.2 µs with slices of 20 s, and 0.5 with 3 s | The second option above |
| Takes and stops, at 3 µs each | 0.15 µs | |
| Lines, rates and the close | 0.2 µs | |
| Copying blocks, the database and the collector | 0.35 µs | Numbered sandboxes, for the first two |

A running sandbox takes 150 bytes in its lane and 125 in its shard, and lines take 50 more. Sealing a slice takes up to 80 for a moment. So ten million need 6 GiB, and 5 would need one record in place of the two.

A close has two steps in series: about 2.6 CPU-s to finish 3.5 million lines, and then the commit. Staging each stripe as it is finished would overlap them, and save about 0.35 s.

A restart must fold a window again, and judge every sandbox once: about 185 CPU-s, or 23 s on 8 cores. Its first renews begin new steps, since a new lane does not know which event came before.
