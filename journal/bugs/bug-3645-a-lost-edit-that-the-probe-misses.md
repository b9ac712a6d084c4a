# Bug 3645: a lost edit that the probe misses charges twice

**Showed.** A Stripe state, its serial number and its mapping went back, and the bills did not. The lost edit had changed both a customer's id and its meter. The same usage was sent again, and nothing was listed.

**Cause.** Only Stripe knows of the first charge, and [the probe](bug-3644-a-restored-state-charged-twice-under-another-mapping.md) reads a sample. It also misses a meter that others feed, and a customer past its first 200 strangers. A charge that the summaries still lack is found only an hour later, after it was repeated, and not if `deliver` restarts first.

**Why it stayed open.** Reading every meter of every customer takes hours at 20 summaries a second. The fix is a witness that cannot go back without the bills. PostgreSQL's is one, unless its table is restored alone. For SQLite, the biller would have to keep the serial number for `deliver`.

**Test.** `TestBug3645ALostEditOfBothMeterAndCustomerChargesNothingTwice`.
