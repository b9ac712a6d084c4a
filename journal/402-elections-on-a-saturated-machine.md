# Elections on a saturated machine

**Problem.** `fleet` on one saturated machine had 22 to 25 needless elections. A longer fixed timeout would slow every real failover.

**What the logs showed.** We ran 12 cells, 360 hosts and a return of 10.8 million events on four cores, for 30 s with no fault. Leaders were silent for up to 0.93 s. Before each silence both loops had been 50 to 500 ms late, and during it the leader's connections mostly went on sending signs of life. A process that is dead, frozen or cut off sends none.

**Design.** Package `ballot` adds a grace of up to 3 s from those two signs. A replica's one longest stall is left out, so a pause does not slow the next failover. A leader likewise excuses stalled followers. The two signs were not measured apart.

| Build | Elections in each run |
| --- | --- |
| Before | 8 by the simulator's count |
| With the grace | 0 in the replicas' logs, though the simulator counted 1; then 1 and 3, all hand-overs for a slow disk |
| A slow write gets a grace too | Not measured; only a seeded test covers it |

**The order of campaigns.** Followers now agree on an order from their hellos, with the most hosts' connections first among those whose log can win. So the first needs no random wait. In the seeded cluster a dead leader is replaced in 420 ms at the median and 445 at most; the timeout alone was 400 to 800 ms. A replica with few connections still wins if its log is the longest.

In one run of `failover` on four overloaded cores, each fault had one election, which ended about 0.45 to 0.55 s after it. The closes took 1.0 s after the kill, 2.1 s after the pause and 5.0 s after the cut. Closes with no fault took up to 5.0 s there too, so that run cannot judge the goal of 1.2 s.

**Cost.** On a saturated machine, or if a leader's loop hangs in a live process, a real failover takes up to 3 s longer for each campaign.
