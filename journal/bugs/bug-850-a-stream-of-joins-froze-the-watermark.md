# Bug 850: a stream of joins froze the watermark

**Showed.** With replicas 70 ms apart and 20 new hosts a second, no window closed until the joins stopped: 19.2 s at worst.

**Cause.** A new host enrolled at the watermark, and held it until its first bound had landed. By then the next host had enrolled at the same place.

**Fix.** An empty journal enrols at the bound that it would send first: the earlier of its own clock and the cell's, less its grace. It still enrols at the watermark if the clocks disagree or are in doubt, if it carries events, or if a recovery is unconfirmed.

With 200 joins and leaves a second, closes took 0.57 s as a rule and 0.65 s at worst, against 0.43 and 0.51 s with one a second. What is left is the second commit that a new host's first bound needs. A floor ahead of the clock would remove it, but would move the host's first events.

**Test.** `TestAStreamOfJoinsAndLeavesDoesNotHoldTheWatermark`.
