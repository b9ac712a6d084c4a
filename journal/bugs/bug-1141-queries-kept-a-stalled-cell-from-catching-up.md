# Bug 1141: queries kept a stalled cell from catching up

**Showed.** After a power cut of all replicas, 9,000 hosts had a backlog. When the load ended, landing fell from 1.2 million events a second to 120,000, and the run gave up a minute later.

**Cause.** At that moment 35 machines began to poll `GET /v1/watermark`. Each query ran on the leader's loop, explained 1,000 hosts and summed every backlog. In a profile of a smaller repeat, queries were a third of the loop's work.

**Fix.** Such queries share four slots, and a slot rests for 16 times a query's cost.

**What it gained.** The same run then finished, on other machines. But landing still fell to 180,000 events a second for 20 s after the load, so the queries were only part of the cause. The rest is [bug 1142](bug-1142-a-full-cell-is-slow-to-catch-up.md).

**Test.** `TestBug1141PollersOfAStalledCellLeaveMostOfTheLoopFree`, which covers the slots alone.
