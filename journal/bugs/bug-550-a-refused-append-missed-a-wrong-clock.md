# Bug 550: a refused append did not show the journal a wrong clock

**Showed.** In seed 700 of `TestBoots`, a wall clock was 25 s slow for under half a second, while the journal refused appends after a failed sync. A daemon dated an event by that clock and saved it later. It was billed 25 s early.

**Cause.** The journal looks at the clock twice a second and at each append, but an append returned its refusal first. A refused caller is the one most likely to come back with that time.

**Fix.** An append looks before anything else.

**Test.** `TestP9ARefusedAppendShowsTheJournalAWrongClock`.
