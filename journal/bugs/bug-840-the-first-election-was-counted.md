# Bug 840: the simulator counted a cell's first election

**Cause.** The simulator asked for the term once, at the start of live load. On a saturated machine no replica answered, so it counted from zero, and reported an election while every log stayed in term 1.

**Fix.** It follows the term from the cell's creation until live load starts.

**Test.** `TestTheFirstTermOutlastsALookThatFails`.
