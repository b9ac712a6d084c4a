# Bug 691: under narrower excuses, about one seeded history in 3,000 is misbilled

**Shows.** After the fixes of [bug 561](bug-561-rare-tracker-histories.md), and with [narrower excuses](../358-the-excuses-of-the-seeded-fleet.md), 4 of the 12,000 seeds from 500000 are off by 2 to 12 s. Two more are from an earlier run. Nothing is listed as unresolved.

**Fixed.** Seeds 307073, 501782, 502759, 504429 and 511901 had [four causes](../366-four-causes-of-rare-wrong-bills.md). Seed 811173 had a fifth: a take that was under a second old got no sign or renew for a step of the clock within that second.

**Left open at first.** The causes below were read from the events.

| Seed | Likely cause |
| --- | --- |
| 301016 | Under a slow clock, an old stop that was given again passed for one that the earlier daemon saved during a takeover. A resize was then refused. |
| 703510 | A history's renew at the end of an old break put a stopped sandbox back on the journal's list. The next tracker assumed its end, and an old resize that was given again revived it. With no `Alive`, the sandbox was then renewed until that tracker ended. |
| 707706 | Under a wrong clock, the doubt before a history's start waits for the journal's answer. The journal saved the start, every answer was lost, and the host went down. |
| 805751 | An old adopt that was given again was taken for news, and its run was renewed. |
| 807085, 808253 | A sandbox died at an unknown time, and its name was started again while the journal failed. No doubt was saved between the runs. |
| 802930 | A renew at the end of a step of the clock followed a hibernate, and no later `heard` overruled that renew. |
| 900061, 907561, 907814, 908933, 909106, 909823 | Not yet read. All but 907814 charge time that did not run. |

After the four fixes, 2 of the 9,000 seeds from 700000 and 5 of the 12,000 seeds from 800000 fail. After the fifth, 6 of the 12,000 seeds from 900000 fail. All thirteen failed before the fixes too. So the rate has not fallen measurably: there are many causes, and each is rare.

**Fixed since.** [Entry 375](../375-the-roots-of-rare-wrong-bills.md) sorts these seeds and others by root, and says which became limits.

**Test.** `TestTheRarestHistoriesAreBilledAsTheyRan`.
