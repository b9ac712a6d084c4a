# Bug 196: beyond 4,096 stretches of saved retries, the rest landed again

**Showed.** Meters of 5,000 were billed as 5,904, with no notice.

**Found by** a tester.

**Cause.** The table of runs was kept short, and the repeats for which it had no room were shipped.

**Fix.** After the fix of 216 only the size of a hello limits it, to about 130,000 stretches. Beyond that, renews with no meter are sent again as before. If the rest are still too many, the events from there to the last repeat are disputed, so an epoch stalls for them and nothing is billed twice. The limit on a table's runs now counts runs and not spans.

**Cost.** The ledger keeps a span and a checksum for each stretch. New events among the disputed ones do not land.

**Tests.** `TestP1NoneOfManyScatteredRepeatsLandsTwice`, `TestP1RepeatsThatAreTooScatteredToLeaveOutAreOwedAndNotSent`.
