# A second reading before every bill

**Problem.** At `peak`, a window closed in 480 ms at the median, where the release took 390. We had blamed the [request for names](146-asking-for-names.md), and moving that off the path changed nothing.
A profile of the biller showed little either, as it was waiting. Its log did: "reading some renews again, for an event that came late", once in every window of a healthy run.

A step keeps only the first and the last two of a run of renews. Any other event of that host among them made the verdict inexact, so the biller read the cell again to find them.
That was meant for rare, late events. But an event that is stamped before it is appended overtakes its sandbox's renews all the time. The readings also made the replicas serve each second twice.

| Option | Against it |
| --- | --- |
| Keep the gaps of every step until it is billed | Every renew pays, and steps of earlier slices still have none |
| Keep the last seconds of the log in the biller | A step of an hourly window can begin an hour ago |
| Let the folder take a late renew into its step | Not across slices, and the book joins steps again afterwards |
| **The rules take such a renew as one more hidden one** | One more thing for a point to know |

We built only the last (`62062c6`). A renew with the same terms, in the same stay, can only shorten the gaps, so whatever held for the hidden renews still does. A stop, a take or other terms raise the doubt as before.
A test bills random overlapping histories both joined and event by event. It fails without either condition on the kind or the terms.

| `peak`, median close of each run, ms | |
| --- | --- |
| The release | 395, 381, 393 |
| Before | 487, 477, 475 |
| After | 391, 387, 393 |

## What is left

A late stop or take among hidden renews still costs a reading. A healthy run of 20 s had none. On four overloaded cores, where appends took seconds, 439 windows of 600 had one, and the biller fell two minutes behind. [A trail of each journal](247-what-a-late-event-overtakes.md) later ended most of those.
