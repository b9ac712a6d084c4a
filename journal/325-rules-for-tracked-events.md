# Rules 10 to 13 in the incremental biller

## The problem

The tracker of release 0.3 corrected its own earlier events, so it had to find them all, and twelve bugs were ways of missing one. The new tracker only states facts, and the biller decides. Two models had shown that the rules for this bill what ran. Both judged a name's whole history at once. The real biller does not: it folds runs of renews into steps that hide their middles, puts old steps away, and charges the difference that new steps make. So each rule had to be stated in a form that can tell, from the steps in memory, whether older ones matter.

## Where the rules differ from the design

| Design | Built | Why |
| --- | --- | --- |
| A boot spans a gap if it has an event anywhere on each side. | The later side ends at the host's next take or stop. | Otherwise any claim could change an archived life, and every claim would have to read the archive. The amounts differ only if two boots of one host interleave across lives. |
| A change holds up to its last `heard`. | A `heard` belongs to the last copy of its change before it. | Otherwise every `heard` would have to look for an earlier copy in the archive. |
| Only tracked changes end a hold. | So does an untracked take or stop that is not assumed. | After an upgrade, a wake that the old tracker saved is a duplicate and is not saved again. A late stop before it would have voided all the renews since. |
| The next tracked event that is no doubt decides whether a boot ended. | The very next event decides, as in both models. | A host that missed a moved sandbox, and reused the name after a reboot, would have taken back the time up to the adopt. |
| After a doubt, an event covers up to an adopt within its lease. | The adopt must come before the host's next renew or stop. | Bug 580. |
| Rule 12 looks past untracked events. | An untracked next event leaves it to rules 4 and 5. | The untracked event would cover only its own lease anyway. |

## What asks for the past

- A note or renew that is its host's first event in memory, or a `heard` whose change is not there.
- Two boots of one host in memory, or an empty one.
- A tracked take, if the Bloom filter of abandoned stays has the name. The filter now also gets each tracked stay that its host has not ended, since a new boot takes its last lease back.
- Any change of meaning to an event before the sandbox's horizon (`Verdict.Altered`).

## Steps

A step gains a boot, two changes and a byte of marks: 104 bytes become 120. The stored form only gains bits, so pages of version 3 are read by the same decoder, and an untracked step is as long as before.

Rule 10 needs to know whether an untracked wake was assumed, and release 0.3 did not keep that. Marking it when folding would have made a bill depend on which release read the wake. So the label is always read again from the cell, and only when such a wake lies within a hold.

`usage` events are in no step. They are counted with the slice's meters, so they cost no record and do not part a run of renews.

## Listing

A slice can list time that a later slice of the same window takes back, and slices depend on timing. Entries that were only added would differ between two billers, and a replay would carry the extra ones into the next window. So listed time is a signed amount, like usage, and a window lists what has grown by its end. The same serves `maybe_billed` and `collected`.

## Evidence

- The naive rules are no worse than the events of the 0.3 tracker on any of 19,453 tracked lives and stories with moves, by more than twice the skew.
- Two generators compare the biller with the naive rules, window by window, across restarts and recoveries. The one that imitates a tracker found nothing. The one that scrambles other histories found bugs 580 and 581. After those, over 9,000 histories agreed. Thirteen planted bugs are caught.
- On real processes, a database of 0.3.0 was upgraded, and 394,740 events of 3,000 tracked sandboxes with late changes were billed while the biller and the store were killed 16 times. Time, sizes, meters and counts were exact.

## Cost

`BenchmarkWindow`, in CPU milliseconds for a window, on a shared machine:

| Case | Fold, 0.3.0 | Fold | Bill, 0.3.0 | Bill |
| --- | --- | --- | --- | --- |
| `backlog-90s` | 3,910 to 4,023 | 4,145 to 4,291 | 5,767 to 6,062 | 5,869 to 6,206 |
| `overdue`, the median of four | 32.6 | 34.3 | 66.7 | 67.8 |
| `backlog-90s-tracked` | | 6,526 | | 6,404 to 7,213 |

So untracked traffic costs about 3% more. A shape and a track are both larger, and folding is bound by fetching them. Filling shape slots in place and keeping a step's counters together took the fold of `overdue` from 7% more to 5%. Tracked traffic has a shape for each change. Hashing each name once in a batch took its fold from 7,841 to 6,526. Its archive is 31% larger, for the boots and changes.

The one-pass rules take tracked steps of one boot with no note. A `heard` sends its sandbox through the full rules for one slice.
