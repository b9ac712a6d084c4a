# Bug 140: `adopt --out-of-use` kept zeros for reads that failed once

**Showed.** Reads of one segment failed during the first try. Every later try on the sound disk landed 675 of 1,000 events, and asked for a declared loss.

**Found by** a tester.

**Cause.** The copy had zeros for the refused pages, and was used again as it was.

**Fix.** A copy records how much of each segment was refused. If the original now gives more, another copy follows, and each is landed in turn. A refused read of any other file fails the command for a minute, as it does a start.

**Cost.** Room for a second copy.

**Tests.** `journal/copyout_test.go`.

**Area.** agent
