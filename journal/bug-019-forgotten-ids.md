# Bug 19: a retry with a time was saved twice

**Showed.** After a slow boot, a step back or damage to the log of ids, a retry whose id had been forgotten passed for a new event.

**Found by** the review of release 0.2.0.

**Cause.** Its age was judged by the clocks, and a start did not notice ids that damage had taken.

**Fix.** The ids keep their own record of the time up to which some may have gone, in the name of an empty file. An unknown id that is dated up to then gets a 400. A start moves that time up when it finds a gap that the segments cannot fill. A time that the wall clock has just shown is exempt, or a slow clock would have every event refused.

**Cost.** A new kind of file, `ids-*.limits`. After damage, a late event that was never saved can be refused too.

**What remains.** That exemption lets a retry through if its id was lost and the clock has since shown its time again. Seed 700605 of `TestP1ToP8` fails so: a power cut and damage take the id, and the next boot's clock is a little behind. A fresh event with that time leaves the same readings.

**Tests.** `TestP1ASlowClockLetsNoForgottenIDThrough`, `TestP1IDsThatDamageTakesLetNoRetryThrough` and `TestP1AnIDWhoseRecordAndLogAreBothLostLetsNoRetryThrough`. Bugs 156 and 164 are of the same kind.
