# Bug 3645: a lost edit that the probe misses charges twice

**Showed.** A Stripe state, its serial number and its mapping went back, and the bills did not. The lost edit had changed both a customer's id and its meter. The same usage was sent again, and nothing was listed.

**Cause.** Only Stripe knows of the first charge, and [the probe](bug-3644-a-restored-state-charged-twice-under-another-mapping.md) reads a sample. It also misses a meter that others feed, and a customer past its first 200 strangers. A charge that the summaries still lack is found only an hour later, after it was repeated, and not if `deliver` restarts first.

**Fix.** On SQLite too, the serial number is a table of the billing database, so it cannot go back without the bills. The write counts as a commit, so a backup that is copied under a log of such writes is still refused. The file of release 0.5.0 is only read.

**Cost.** A `deliver` that is frozen inside that write, which is one sync twice a window, holds up the biller until it is thawed or killed. Bug 3644 had rejected this for that reason. A late bill is better than a wrong one.

| Rejected | Why |
| --- | --- |
| Reading every meter of every customer | Hours, at 20 summaries a second |
| The biller copies the number from the file | It misses what was sent since its last look. If `deliver` waits for the copy, nothing is sent while the biller is down. |
| An extended attribute of the database's file | Some file systems have none, and copies lose it. |

**Tests.** `TestBug3645ALostEditOfBothMeterAndCustomerChargesNothingTwice`, `TestABackupThatIsCopiedUnderALogOfMarksIsRefused`.
