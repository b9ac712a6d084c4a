# Bug 403: a copy takes a time for true if only its original saw the clock (open)

**How it shows.** In seed 970182 of `TestP1WithADamagedSurvivor`, a journal was copied, and its host's clock then stepped back an hour. The daemon dated an event by that clock. The original corrected it. The copy, cut off, saved a retry with the same time. A recovery and damage took the first try, so the retry landed, and was billed an hour early.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** A journal corrects a caller's time by its own record of the wall clock. The copy's ended before the step, so the retry looked like an event that was an hour late.

**Why it is open.** No fix was built. Nothing on the copy's disk tells the two apart. Journals would have to send their records of the clock to the cell, and a copy date its saved events again by those before it ships. That would still fail where the original never reached the cell, or a recovery lost its record.

**Test.** `TestP9ACopyCorrectsATimeFromAClockThatOnlyItsOriginalSaw` shows it. The seed still fails.
