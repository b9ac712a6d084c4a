# Bug 4200: the last second of a full disk's log never aged

**Area.** store

**Showed.** Now and then the replica of `TestAStoreThatOneOldSegmentHasFilledFreesIt/with_none` never led after it had restarted on a full disk. A busy machine hid it: 64 runs under load passed. Of 200 runs that timed the filling, those that took less than 1.2 s failed.

**Cause.** The ledger marks one entry a second with its time, and retention kept the log from the latest mark that was old enough. So it never passed the last mark. Only a new entry makes a new mark, and the full disk took none. If all that could be freed had been written after the last mark, the replica stayed full for good.

**Fix.** The ledger knows the time of its last entry too. Once that entry is older than `--retain`, age keeps none before it. Readers, open windows and definitions hold the log as before.

**Test.** `TestBug4200TheEntriesAfterTheLastMarkAgeToo`, and `TestAStoreThatOneOldSegmentHasFilledFreesIt`, which is unchanged.
