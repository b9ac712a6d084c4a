# Bug 267: with local ids, an event with no meter was taken for the retry of one like it

**Showed.** Two claims, renews or reaps had one content, one time in whole seconds, and two ids. The first landed, and the host's next journal dropped the second.

**Found by** a reread of `docs/promises.md`, which excused it though it could be avoided.

**Cause.** The fix of [197](bug-197-local-ids-swallow-a-new-event.md) looked only at meters.

**First fix.** That of [248](bug-248-local-ids-are-shipped.md), which covers every event with a coarse time. It left two events that are alike to the microsecond, off the millisecond. `docs/promises.md` excused that, and a second reader judged it avoidable.

**Second fix.** The hash of every local id is shipped, so the special case for coarse times is gone. A retry on another journal then needs no time either. The hashes can outweigh their block, so credit, the limit on live bytes and the splitting of a batch count them.

**Cost.** Nine bytes for each event with a local id, on the wire and in the log, which is about half of what the flag saved. They go through the leader, not with a block's copies. In [short runs of `peak`](bug-354-closed-without-names.md#what-it-cost), replicas take about half as much CPU and memory again as in release 0.2.0. The mass return and the bytes on disk were not measured again.

**Tests.** `TestP1WithLocalIDsEventsWithNoMeterThatAreAlikeAreToldApart`, `TestP1WithLocalIDsMetersThatAreAlikeAreToldApart`, which took over the test that showed the remainder, and `TestP1WithLocalIDsARetryOnAnotherJournalNeedsNoTime`. `TestP1KeysAndNoIDsAreShippedWhateverTheirTimes` used to want no hash for a fine time. The recall's tests also run with the hashes taken out, as release 0.2 lands events. The simulation no longer spares local ids any kind of retry.
