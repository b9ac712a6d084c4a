# Bug 5840: the checker ignores a renew after its last window

**Area.** simulator

**Found by** a model's run of `big-fleet` on 142 machines, at `64b0e93b` with seed 61008.

**Showed.** P9 failed. Four groups of tenants were billed 0.19 to 3.34 s more than the checker said, or 5.9 s in 5.75 billion.

**Cause.** The fault is the checker's. The cells were started again on their data, and each sandbox of those groups was put through the naive rules twice: with the events before the last accounted window's end, and with all. Four sandboxes differed, each by its group's difference, to the microsecond.

The two that were read in full had a held hibernate that was appended just after the wake that followed it. The rules take that for a stop until a renew shows otherwise. Each renew came just after the window's end, and the next window's adjustments charged the time, which the sandbox had run. Under the cutoff the checker counts those adjustments, but its ledger leaves out the events that cause them.

**Fix.** With windows of up to 10 s, a run at the cutoff already accounted past its last event. It now does with windows of up to a minute. A longer window is not awaited, so its adjustments are never counted. That run stands as failed.

**Cost.** Such a run lasts up to one window longer.

**Test.** `TestBug5840ARunAtTheCutoffAccountsPastItsLastEvent`.
