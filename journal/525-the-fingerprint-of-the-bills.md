# The fingerprint of the bills

## The problem

[The cursor](460-the-cursor-of-the-bills.md) knew the causes that change a lost window's rows, and did not compare the rows. It missed `tally --history`, under which two billers forget at different moments even with the same flag. Five tests changed a lost window in five ways, and none got a 410. It also stopped followers whose rows had not changed, after a recovery or the loss of a database's first window.

## Options

| Design | Why not, or why |
| --- | --- |
| One more cause in the basis | It would miss the next cause. Kept only for rows that close early by tenant. |
| A digest that the stream adds up | The rows of several windows are mixed, and checking would read every older row. Not built. |
| A chained hash that each commit stores | Kept. Checking it is one read by primary key, in place of the read of `closed_at`. |

Early rows cannot be compared, since another copy cannot tell which tenants the follower has. A commit that lists a `forgotten` entry now changes the basis, so losing such rows gives a 410. That missed an early row that a forgotten life changes without any entry, until [bug 1161](bugs/bug-1161-a-lost-early-row-changed-with-no-410.md) was fixed.

The first version hashed empty windows too. A test on real processes then failed, because a biller that starts before the first host closes empty windows, and a later new database does not.

## Cost

`BenchmarkLines` closes a million rows with 3.9 million lines. On four cores of a busy machine, two runs took 6.2 and 7.0 CPU-seconds to finish and commit before the change, and 6.8 and 6.6 after it.

## The test that kills every process

Three changes to that test had a second reading.

- Restarting a biller that found no database is as strict. Only one message and exit status are excused.
- Stopping `kfake` with SIGTERM is as strict for `deliver`, whose connections are still cut with no reply. It no longer tests the fake's own recovery.
- Waiting for the first row before copying the standby dropped a case. `TestReceiversEqualTheBillsAfterTheDatabaseLosesEveryWindow` now covers that case for whole windows. The wait stays where windows close by tenant.
