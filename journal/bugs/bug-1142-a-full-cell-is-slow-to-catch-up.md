# Bug 1142: a cell at its limit is slow to catch up after an outage

**Open.** All three replicas of `big-cell` were killed for 12 s, starting 12 s into the load, while its sandboxes were still being claimed. In two runs (seeds 7403 and 7404) the watermark hardly moved for the remaining 31 s of load. The first was level 15 s after the load ended. The second was not followed further.

The leader landed 0.5 to 2 million events a second, and left thousands of connected hosts unheard for over two seconds. The last hosts had grants, and their bounds rose by about 4 s in each 5 s. A likely cause is that each batch of their backlog waited for a grant of its own, at seconds for each round trip. That is not proven, and no test shows it.

The same happened with no outage, when the leader's machine was 80% busy. That machine had also led both runs above.

One run on a starved machine also stood for 100 s after power returned to 15,000 hosts. Its logs are gone.

**Why it has no test.** It showed only with thousands of hosts and a leader that was short of CPU. A run of real processes at that size is neither quick nor repeatable.

**Area.** store
