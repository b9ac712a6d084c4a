# Bug 2282: the test of freezes starved its own billers

**Found by** a model that ran three copies of `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` on three busy cores.

**Shows.** "Gave up waiting for the freeze" at `DELETE FROM pages`, with and without the race detector. Under the detector it also gave up waiting for provisional rows.

**Cause.** Three fifths of the test's CPU time went to making the fake cell's log and to billing by the naive rules. Subtests did that beside others that were being timed. A commit then took up to 5 s, and a preview of 3 ms took 10 s. A biller that is so far behind puts its windows first, and so makes no checkpoint and no sweep to freeze in.

**Fix.** `History.Log` makes the same log in linear time, where it took quadratic time. The bills are checked once all takeovers have ended. The test's limits, pace, events and checks are unchanged. A failure now prints both billers' logs.

**What is left.** The test still needs a machine on which a biller can close about three small windows a second, and be idle between them. A biller whose writer is never idle sweeps no old pages until it is.
