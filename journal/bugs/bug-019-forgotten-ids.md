# Bug 19: a retry with a time was saved twice

**Showed.** After a slow boot, a step back or damage to the log of ids, a retry whose id had been forgotten passed for a new event.

**Found by** the review of release 0.2.0.

**Cause.** Its age was judged by the clocks, and a start did not notice ids that damage had taken.

**Fix.** The ids keep their own record of the time up to which some may have gone, in the name of an empty file. An unknown id that is dated up to then gets a 400. A start moves that time up when it finds a gap that the segments cannot fill. A time that the wall clock has just shown is exempt, or a slow clock would have every event refused.

**Cost.** A new kind of file, `ids-*.limits`. After damage, a late event that was never saved can be refused too.

That exemption let retries through: bugs [203](bug-203-lost-id-and-repeated-time.md) and [204](bug-204-lost-id-dated-by-a-wrong-clock.md).

**Tests.** `TestP1ASlowClockLetsNoForgottenIDThrough`, `TestP1IDsThatDamageTakesLetNoRetryThrough` and `TestP1AnIDWhoseRecordAndLogAreBothLostLetsNoRetryThrough`. Bugs 156 and 164 are of the same kind.
