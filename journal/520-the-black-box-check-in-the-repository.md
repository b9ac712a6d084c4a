# The black-box check in the repository

## The problem

[The check](439-the-new-features-seen-from-outside.md) was outside the repository, so nobody else could run it. It knew nothing of the stream of bills, live usage, deliveries, joining, trackers, relays or copied packed files. And [its last selftest](456-the-black-box-check-on-an-overloaded-machine.md) had failed.

## Where it went

It is now [blackbox/](../blackbox/README.md), with type annotations. The other option was to merge it into the audit. That would have meant rewriting each rule in Go, and would have lost the second, independent reading of the manual. Its mode for several machines was deleted, since the audit has one.

## Why the selftest failed

Those records are gone, so both misses were reproduced on new ones. Each showed a gap in a rule.

| Missed plant | The gap | Now |
| --- | --- | --- |
| `--after-commit` skips a row | Rows after the last append were not required. A skip 22 s after it passed. | Every window that the follower knew to be closed is required. |
| Two moves lose the first time | The time of an event whose append never succeeded was not judged. In one run, 37 of the plant's 49 candidates were such events. | Such an event must keep its daemon's time. |

Which nine plants found no place is not known. Two likely causes were mended. Most plants searched only the last two thirds of a record, which on a slow machine can lie after the load. And one plant needed a fault that is dealt only if time allows.

## A second reading of six replaced rules

| Rule | As strict as it could be? |
| --- | --- |
| A stall for `cell vouch` | Yes. The check vouches only after that exact fault, and only if `status` names that disk. |
| A late drop of a destroyed epoch | No. The next disk's epoch could pass as destroyed, and the time limit covered only one of a silent host's epochs. Both are closed. |
| A host that retires its own epoch | No. An unused allowance could be spent on any later epoch. The epoch must now be older than the change of `--ack` or of disk. |
| An empty `sizes_us` | Nearly. It also let a row lack that field at level 2, which now fails. |
| Members during `cell upgrade` | No. Any overlapping command skipped the comparison. Now only a later change of members ends it. |
| A time moved down and then up | No. `reported_time` had no upper limit, and the time did not have to be over `--max-skew` ahead. Both are now required. |

## Rules that failed, and were wrong

The same records were judged again. These replacements have had no second reading.

| It refused | It now requires |
| --- | --- |
| `guessed` after a clock stepped back by 3 s (seed 52002) | The clock showed the event's time twice. |
| A window that closes again, or a row that `--after-commit` repeats | A failover came in between, and the rows are the same. |
| 409 `level` at a tracker's event (52321) | An event with `boot` needs level 2. |
| A move by an agent with grants, in the second before a restart without them (52301) | An agent's flags count only from its launch. |
| `unknown_size` with a full log (52307) | The window has that sandbox's adopt of level 1 with no size, within 2 s of another host's event. |
| A new disk that retires its first epoch (52513), which the tightening above refused | A retry of an event that the old disk had landed was answered after that epoch's last append began. |

## The runs

All 24 scenarios ran in batches, with seeds from 52300 and 52400, while the load was 35 to 140 on 32 cores. No run lost, doubled or misbilled an event. They found [bug 1050](bugs/bug-1050-usage-was-charged-into-the-future.md) and [bug 1051](bugs/bug-1051-bills-follow-gave-up-at-its-start.md).

Each of the 144 plants has been caught. With seed 52418, two were not, because no row was kept as refused in the 12 s for which the webhook refused a tenant. The webhook now refuses until a marker has counted such a row.

## The whole suite

At `0569df88`, after the last change to the product, all 24 scenarios passed in one run of 771 s with `--seed 646500`. All 144 planted faults were caught.
