# Two hundred thousand seeds

We ran the [simulation](85-deterministic-simulation.md) in batches of 12,000 seeds, and 1,500 with grants, each on the newest commit. Of 324,000 seeds, 28 failed.
Most were in the clock faults that had just been added. A change of the protocol changes what a seed does, so a seed that passes later proves nothing. Each that is mended was made to fail again and then to pass with only the fix, but for 15,112,351 and 15,224,368, which were matched by their messages.

## Faults of the product

| Seeds | What happened | Now |
| --- | --- | --- |
| 12,303,189 with a forced recovery, 15,016,334, 15,030,103, 15,063,439, 15,064,482 | A replaced disk leaves one entry before its successor joins. In between, two wrong replicas were the whole cell, and founded the time with the right one up. We had [guessed](198-seeds-with-a-recovery.md) that no clock showed the error. | An invited address counts as a replica that has not been heard. |
| 15,016,128, 15,033,691, and four that passed with these fixes | A lost boot took the next boot's error, which was itself a guess, though one of its own clocks fitted. | Its own clock comes first, as the manual said. |
| 15,024,239 | A misled cell shifted stamps an hour ahead. Shifting them back took the first, wrong stamp for a caller's right time. | They are shifted from where they lie. |
| 2,286 | Stamps that a copy had landed stayed in the future, and at each welcome took the shifted ones of their spell back by another hour. The fix above had made that worse. | Such a spell has only the records that were saved in its span. |
| 15,087,295, 15,109,682, 15,112,351, 15,121,206, and 6,885 with grants | A stamp was judged by the host's present clock, which may itself be a skew off. Errors of 7 to 10 s stood. | It is judged by the cell's time too. |
| 15,086,466 | A shift lifted an event to a floor that had risen since, though no bound had passed it. Its loss then left out its window. | It stays. |
| 15,195,432, 15,224,368 | When ids were rebuilt, the label of a corrected event counted as its content, so its retry was refused as a conflict. | The label is left out. |
| 15,900,056 and 15,900,224, with the biller | A daemon's right time, retried over 5 s late, lay in the span of a clock that had been 7 or 25 s ahead. It was shifted back. | Of two readings, the one with less delay wins. A hold is still read the old way. |
| 15,061,825 | A copy did not know the time. It holds no watermark, so nothing asked for `cell accept-clocks`. | It is one of the cell's troubles. |
| 11,011,905 | We had blamed slow disks, but they had recovered. Holders whose own events kept their bounds down waited [5 s](158-a-horizon-for-small-stores.md) in every window. | A run waits once in a backlog. |

## Faults of the simulation

| Seed | It was wrong to |
| --- | --- |
| 15,055,980, 15,261,656 | Leave a budget as it was when a copying replica asked for more, before a recovery was confirmed or a loss declared |
| 15,081,101 | Forbid a shift of 2 s to a right stamp, in a lost boot that had three clocks |
| 15,153,909 | Look for a loss at a slow clock's stamp, and not at the true time |
| 15,192,042 | Retry an unconfirmed event that a backup held, and then restore the backup |
| 15,232,929 | Count a removed replica as carrying a proven time |
| 15,900,096, with the biller | Hold a story to the truth while every replica's clock was wrong alike |
| 15,200,946 | Recover from a replica that had just begun to copy packed segments |

The last shows a price of copying packed segments as files. A follower installs the leader's checkpoint first, so until it has caught up it cannot be the survivor of a recovery, though its log is whole as far as it goes. That is not mended.

## Late, and not wrong

In seed 15,263,279, and 15,296,798 with grants, a host with a proven time was paused for 9 s. A recovered cell, which has no proof, contradicted it, and then doubted its own clock because of that host.
The host took the doubt as leave to go on, and its stamps landed 9 s early.

We first left that, since the cure also stalls a sound host in a cell whose clocks have all come back ahead. But that host sees the same readings in both cases. So it now stalls by name in both, until a clock is corrected.
A cell clock that is behind it still stops nothing.

## Still failing

| Seed | What happens |
| --- | --- |
| 15,910,078, `TestP10Bills` | After a pause of 9 s, a daemon with a clock of its own retries an event from the span that the host's clock has just read. It is shifted forward by the pause. |
| 15,910,081, `TestP10Bills` | After a recovery, a journal that was never copied branches, as a window had closed without one of its events. The host had been cut off, with grants, while windows closed for other tenants. The recovery moves such an event under a new epoch, which the checker does not expect. With that branch allowed by hand, every other check and the bills passed. The checker is unchanged. |

## What the audit found beside them

Two billers restart each other at every window. Each restart had begun to put off the next checkpoint, so none was saved, and `bills --explain` failed or left out later adjustments. Our first fix
timed the checkpoint by the book and not by the process. It still waited for the biller to find itself level, which takes two seconds that neither had. A biller that has been overtaken no longer waits for that.

## The batches

| Commit | First seed | Seeds | With grants | Failed |
| --- | --- | --- | --- | --- |
| `613bf0d` | 15,000,001 | 12,000 | 1,500 | 0 |
| `73c42b3` | 15,013,501 | 36,000 | 4,500 | 7 |
| `22648f3` | 15,054,001 | 12,000 | 1,500 | 6 |
| `d4861ce` | 15,067,501 | 12,000 | 1,500 | 0 |
| `e0fa8be` | 15,081,001 | 12,000 | 1,500 | 3 |
| `62bf325` | 15,094,501 | 24,000 | 3,000 | 3 |
| `0d14483` | 15,121,501 | 12,000 | 1,500 | 0 |
| `f6543b9` | 15,135,001 | 12,000 | 1,500 | 0 |
| `3095b3b` | 15,148,501 | 12,000 | 1,500 | 1 |
| `6c2d827` | 15,162,001 | 12,000 | 1,500 | 0 |
| `e5a2eee` | 15,175,501 | 12,000 | 1,500 | 0 |
| `ca72c35` | 15,189,001 | 24,000 | 3,000 | 3 |
| `a3a3347` | 15,216,001 | 12,000 | 1,500 | 1 |
| `c92f6f5` | 15,229,501 | 12,000 | 1,500 | 1 |
| `1a4ba5c` | 15,243,001 | 12,000 | 1,500 | 0 |
| `cf2238d` | 15,256,501 | 12,000 | 1,500 | 2 |
| `b3ab8d4` | 15,270,001 | 24,000 | 3,000 | 1 |
| `69aeffa` | 15,297,001 | 12,000 | 1,500 | 0 |
| `ed5f411` | 15,310,501 | 12,000 | 1,500 | 0 |

Of the 82 planted bugs, 80 were caught again. The searches for "ceiling trusts pages of a failed sync" and "grants: taken up from before the recovery" were stopped before they had ended.
