# Bug 3961: a starved, full store can pass `--max-bytes`

**Open.**

**Area.** store

**Showed.** On a machine with six times more work than cores, a replica of `TestP1RetentionDropsSegmentsAndTheCellGoesOn/by_age` held 18 kB more than its 3 MiB.

**Cause.** The leader takes a whole batch, of any size, while an eighth of the reserve is left. There that was 96 KiB, or 0.3 s of the load, which a starved host can send as one batch. The first guess was a late measurement of the free space, but an exact one gives the same. A voter also stores whatever a majority has room for, so one whose retention lags can pass its own limit.

**The test was wrong too.** Its 3 MiB had held ten seconds of a packed log. With no packing the store was full before anything was old enough to drop, so the case no longer showed retention in a store of the documented size. It now has 9 MiB. The case for space keeps 3. A second reader found the check of the drop as strict as before, and the check of the size weaker: the case no longer fills its store. `TestAFullStorePushesBackUntilItsReaderMovesOn` still checks the size of a full one.

**Why it is open.** A batch that waited for room of its own size could wait for good, if it is the one that lets the oldest window seal. The leader would have to split it by bytes.

**Test.** `TestBug3961TheLastBatchThatAStoreTakesFitsInIt`.
