# Bug 2313: a settled row is charged again after a lost state

**Open.** Found by a model that tried other fixes from outside.

**Showed.** A row of 5,000 was billed by hand and settled, and its tenant was then mapped. After a lost state, `recover` listed one difference of 5,030, where 30 was due, and `send_differences` sent it. A state that was backed up between those two steps, and then restored, also sent a difference that had been settled.

**Cause.** `convertRow` counts a settled row by today's mapping, though it may never have been sent. Its part of a difference should be listed apart, and never sent. `settleOrCompare` honours only the ids that this state has listed.

**Origin.** It came with the recovery of a lost state, which stays, since 0.4.0 charged twice in silence there. No fix has been tried.

**Test.** None yet.
