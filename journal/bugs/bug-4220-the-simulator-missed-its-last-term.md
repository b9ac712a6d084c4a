# Bug 4220: the simulator reported no election after a failover

**Area.** simulator

**Showed.** On busy cores, `TestP1ToP8HoldThroughABacklogAndFailovers` got a report with one election under its fault and none in the whole run.

**Cause.** The total came from a single look at the replicas' terms, with a limit of 0.5 s. If none answered in time, the last term counted as zero. The run's logs were not kept, so this cause comes from reading the code.

**Fix.** The simulator asks until a leader answers.

**Test.** `TestBug4220TheLastTermOutlastsALookThatFails`.
