# Bug 3961: a starved, full store can pass `--max-bytes`

**Partly fixed.**

**Area.** store

**Showed.** On a machine with six times more work than cores, a replica of `TestP1RetentionDropsSegmentsAndTheCellGoesOn/by_age` held 18 kB more than its 3 MiB.

**Cause.** The leader takes a whole batch, of any size, while an eighth of the reserve is left. There that was 96 KiB, or 0.3 s of the load, which a starved host can send as one batch. The first guess was a late measurement of the free space, but an exact one gives the same. A voter also stores whatever a majority has room for, so one whose retention lags can pass its own limit.

**The test was wrong too.** Its 3 MiB had held ten seconds of a packed log. With no packing the store was full before anything was old enough to drop, so the case no longer showed retention in a store of the documented size. It now has 9 MiB. The case for space keeps 3. A second reader found the check of the drop as strict as before, and the check of the size weaker: the case no longer fills its store. `TestAFullStorePushesBackUntilItsReaderMovesOn` still checks the size of a full one.

**Fix.** The leader did split a large batch, but into equal counts of events, so a part could have nearly all of its bytes. Such a part is now split again, down to a sixteenth of the reserve or one event. And no batch lands that is larger than the free space.

**Cost.** Uneven parts are encoded more than once. In a store of under 2 MiB, one very large event can now wait for room.

**What is left.** A voter still stores whatever a majority has room for. That may be what the test saw. If it refused, a replica with a lower `--max-bytes` than its peers would stop being a copy, and replicas that were all full could not commit what frees them. That was reasoned, and not tried.

**Tests.** `TestBug3961TheLastBatchThatAStoreTakesFitsInIt` and `TestBug3961AnUnevenBatchLandsInPartsThatFit`. `TestBug3961AVoterKeepsToItsBudget` expects the failure that is left.
