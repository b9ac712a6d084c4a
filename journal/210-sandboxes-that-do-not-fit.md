# Sandboxes that do not fit

Open slices could move to scratch files, but running sandboxes could not, so the biller's memory followed their number whatever `--memory` said. Its warning also counted records that were about to be archived, and so came with a million sandboxes that did fit.

| Option | Result |
| --- | --- |
| Make a sandbox smaller | Only moves the limit. Not built. |
| Send running sandboxes to the archive | Each must be charged in every slice, so the archive would be read for all of them. Not built. |
| Keep whole shards in scratch files between slices, in the form of a checkpoint (`cfb2af9`) | No new format, and a shard that comes back is billed as after a restart, which the property tests already cover |

The folder also drops running tracks when they crowd out the rest, which costs each a step more.

These are single [replays](209-a-biller-that-keeps-up.md#method) of two hours with a million running sandboxes, on a busy machine. The peak is Go's memory, without SQLite's.

| `--memory` | Peak MiB | CPU-s |
| --- | --- | --- |
| 2 GiB; nothing is stowed | 1,665 | 57 |
| The same, with a million tenants and half the events | 1,668 | 64 |
| 1 GiB | 998 | 79 |
| 512 MiB | **598** | 186 |
| 512 MiB, before | **1,036** | 135 |

So the limit holds at 1 GiB and not at 512 MiB, where `short-lives` too overshoots: 327 MiB of 256. The peak seems to come just before the first shard is stowed, when sandboxes, tracks and pages are all at their limits. Tenants still cannot leave memory.

We had guessed that pages were small. A reused `Columns` kept the text of earlier blocks alive through shapes beyond its length, and text was 61 MiB of those 512.
