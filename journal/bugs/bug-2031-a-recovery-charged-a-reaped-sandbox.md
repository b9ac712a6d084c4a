# Bug 2031: after a recovery, a sandbox whose reap was billed ran again

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A cell and a host were destroyed, the biller was killed, and the archive ended just before a reap that a closed window had. The sandbox was then charged for the rest of its lease.

**Cause.** A large state was saved only minutes apart, and a restart read the windows since then from the cell again. The recovered cell no longer had them.

**Fix.** Each commit of whole windows leaves a checkpoint at their end, so a restart never needs a closed window from a cell. See [journal 621](../621-a-checkpoint-with-every-close.md).

**Cost.** Database format 6. A close writes the last second's events too. After a backlog, it waits until the state is saved.

**Test.** `TestBug2031LaterBillsNeedNothingOfTheCellsClosedWindows`, which is seeded.
