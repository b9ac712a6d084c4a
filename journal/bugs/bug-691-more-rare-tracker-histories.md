# Bug 691: under narrower excuses, about one seeded history in 3,000 is misbilled (open)

**Shows.** After the fixes of [bug 561](bug-561-rare-tracker-histories.md), and with [narrower excuses](../358-the-excuses-of-the-seeded-fleet.md), 4 of the 12,000 seeds from 500000 are off by 2 to 12 s. Two more are from an earlier run. Nothing is listed as unresolved.

The causes below were read from the events. No fix has confirmed them.

| Seed | Likely cause |
| --- | --- |
| 307073, 511901 | Changes came out of order, and `inOrder` found the given order as likely a life as the order of the times. |
| 301016 | Under a slow clock, an old stop that was given again passed for one that the earlier daemon saved during a takeover. A resize was then refused. |
| 504429 | While the journal failed, a suspension's sign went ahead of a queued `missing` note, and that note was never saved. |
| 502759 | A sandbox died at an unknown time, and got a sign for a step of the clock well past its last lease. |
| 501782 | A renew at the end of a suspension had only a `missing` note after it, so it covered time before a later adopt. |

**Test.** `TestTheRemainingRareHistoriesAreBilledAsTheyRan` is an expected failure.
