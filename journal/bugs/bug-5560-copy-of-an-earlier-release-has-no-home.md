# Bug 5560: a copy of a database of 0.6.0 still changes its original

**Area.** biller

**Found by.** A model that tested the fixes of bugs 5004 and 5009 on real processes.

**Showed.** The cutoff was tried on a copy while 0.6.0's biller was stopped. The original then took that change, and charged 33.7 s for 2.5.

**Cause.** A pin of 0.6.0 has no home, so the copy took its own place for that.

**Fix.** A database with no home and no position takes the place in which it does have a position.

**Test.** `TestBug5560ACopyThatHasNoHomeYetTakesItsOriginals`.
