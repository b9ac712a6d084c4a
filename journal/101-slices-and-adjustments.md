# One difference gives adjustments and a quick close

Two problems looked separate. A late event must correct a closed window. And a real hour took 4 to 56 s to close, because all of its billing, and all of the state, waited for its end.

Billing a sandbox with and without some new events, and charging the difference, solves both. Differences telescope, so a window may be cut into any slices and its bill is the same. What falls before the window is an adjustment. The property test cuts windows at random, and compares with rules that know no slices.

| Choice | Why |
| --- | --- |
| Keep steps, not billed covers | Two histories with the same covers lose 1 s and 5 s to one late hibernate |
| Slices of five minutes near the watermark, and whole windows far ahead of it | Short slices through a six-hour stall would cost a million sandboxes 72 steps each, and not 6. This is arithmetic; we did not build it |
| A step shows its first and last two events, and the rules say when they need another | Every renew would be about 3 bytes, 13 GB a day for a cell. A stop that races the last renew, the common case, needs none |
| A step whose lease the folder cannot know keeps its gaps until it is billed | The first biller read every cell again for this, seven times in six hours |
| The rules also say when they need a sandbox's past | So a claim never asks the archive, unless a Bloom filter says that the name was left with an open stay |

## Wrong guesses

- We put a sandbox's older steps straight into the archive, and marked the filter each time (32c6dfa). The traffic sleeps once in 38 events, so the filter filled and claims read the archive. Keeping one step in the sandbox and the rest as bytes (e923cc1) took a ten-second window of 60,000 sandboxes from 118 to 83 CPU-ms. The first biller takes about 30.
- We joined any renews that were in time. A step could then hide an earlier lapse. Bills stayed right, since the rules would have asked for the renews, but an explanation cannot ask. Two seeds in 3,000 showed it.
- A restart skips the events that its checkpoint has. A step could reach across one of those, and so put a stop on the wrong side of a renew.
- We expected a mass return to cost what it had. It went from 10.0 to 16.8 s, since 24 million sleeps are now stays that are judged and kept. A third of the billing was sorting events that arrive out of order from different workers; sorting steps first came after that measurement. Short lives went from 15.5 to 9.3 s.

The next thing to try is a path for one host's orderly sleeps and wakes that does not go through the rules. It would be a second statement of part of them, which is why we have not.

## What is left at an hour's end

At first the last slice was five minutes long, and every running sandbox had a step in it, so a close still billed a million sandboxes once. In one run of `real-hour` on a badly overloaded
machine (commit 3d9ee07, PostgreSQL 7 ms away) the close took 14 s. About 8 s went by before the log showed that the rules needed one host's renews from the last two minutes, and reading
those again, with the commit, took the other 5.6 s. [Slices now shrink](203-the-last-second.md) toward a window's end. A way to fetch one step's events without scanning the log is not built.
