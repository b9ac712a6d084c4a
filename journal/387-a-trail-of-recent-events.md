# A trail of recent events

With 6,000 hosts, 400,000 events a second and 1% of them stamped before their append, windows closed 25 to 47 s late with no fault. The biller read the cell again 10 to 15 times a window, for 0.7 s each. It needed renews that a step hides. It kept those for at most 30 s, in memory, and only after a host's first late event. In a large fleet its share of memory held a few seconds.

| Option | Verdict |
| --- | --- |
| Close without the late event, and adjust later | Not built. Which renews are hidden depends on slicing, so two billers would write different rows. |
| Read all hosts in one scan | Not built. The close still waits for a scan, which is as long as the step. |
| A longer list in memory, at 12 bytes an event | Not built. That is 24 MB for each second of the largest fleet. |
| About 4 bytes an event, in a ring that overflows to a scratch file | Kept: `billing/trail`. 4 GiB hold about nine minutes of the largest fleet, or three hours at 100,000 events a second. |

Each event has its place and the distance to its sandbox's event before. So a search starts from a step's last seq, needs no key, and cannot mistake one sandbox for another. It peels off eight renews first, and four times as many each time that those are too few.

The cell is still read for renews that the trail lacks: from before the checkpoint that the biller started from, overwritten, or in a backlog before its host's first late event. A failed or damaged scratch file has the same effect.
