# Bug 2283: a frozen biller kept its snapshot for ever

**Found by** the black-box check, in `consumers-billers` with seed 491829.

**Showed.** A frozen biller's session was not ended in 40 s, though 20 windows closed meanwhile.

**Cause.** Only transactions that write had PostgreSQL's timeout of 30 s. One that reads blocks no close, so no standby ends it either. But it does harm. With a standby stopped before the `COMMIT` of a read, `VACUUM` could remove none of 132 dead rows, and `ALTER TABLE`, as in an upgrade, waited. Transcripts are deleted as fast as events come, so the database would grow until its disk was full.

The check means to trap the commit of a close, but traps any later commit on that connection too. So it can freeze a read. It was right to complain, and is unchanged.

**Fix.** A biller's reads have the same timeout.

**Cost.** One more round trip for each of a biller's snapshots, such as a page of bills that it serves.

**Not covered.** A biller that freezes while PostgreSQL is sending it a large result is not idle, so no timeout applies. Nor does one apply to programs that only read the bills.

**Test.** `TestBug2283PostgreSQLEndsEachTransactionThatABillerFreezesIn`.
