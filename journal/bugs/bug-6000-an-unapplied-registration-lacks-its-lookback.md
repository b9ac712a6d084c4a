# Bug 6000: a registration that was not yet applied did not keep its lookback

**Area.** store

**Found by** a model that read the code. No release has this bug.

**Showed.** Only in a test of the core: a reader registered at an entry with a numbered block, and the unapplied registration pinned the log only from that entry. A replica that dropped segments just then would tell the reader that its cursor had expired.

**Cause.** `Pins` runs off the replica's loop, and so had no ledger to ask for the lookback.

**Fix.** It takes a copy of the ledger's marks first.

**Cost.** A few thousand pointers are copied each time that segments are dropped.

**Test.** `TestBug6000ARegistrationThatIsNotYetAppliedPinsItsLookback`.
