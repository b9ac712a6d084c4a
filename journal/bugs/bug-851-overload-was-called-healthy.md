# Bug 851: overload outlasted its cause, and was called healthy

**Showed.** A cell on one core got ten times its load for 25 s. Bills went on falling behind after the relief, and `held_by` called hosts healthy that were over 10 s behind.

**Cause.** Hosts kept sending small live batches, up to 1,024 each, which never took the cheaper path of backlog. And a bound counted as healthy for as long as it rose at all.

**Fix.** A host whose oldest live batch is a second old sends only what cannot wait, and after 3 s nothing live, so its events become backlog. A bound that is 3 s behind its host's clock and grace has the cause `store_busy`, `store_slow` or `slow_link`. Requests no longer wait behind the hosts' messages.

The cell was level 5 s after the relief, having taken a burst of 8.0 million events, and named `backlog`. Before, it took 12 s for 6.7 million. Those are single runs on four shared cores, which could not offer the whole burst of 11 million.

**Tests.** `TestAHostWhoseBatchesDoNotLandTurnsToBacklog`, `TestP8ABoundThatRisesMoreSlowlyThanTheTimeIsNotHealthy`.
