# A recovery that came while the anchor was being advanced kept the damage

**How it showed.** The new life still had a damaged entry that was awaited, so the other replicas could not copy the log until `cell recover` was given again.

**Found by** the simulation with a damaged survivor, whose seed a model traced.

**Cause.** Retention had dropped the entries after the old anchor, and its job had yet to report the new one. A recovery waited for that job only if it had an anchor to go back to, and at that moment it had none.

**Fix and cost.** A recovery that knows of any damage waits for the job.

**Test.** `TestP1ARecoveryWaitsForAnAnchorThatIsBeingAdvanced`, which fails without the fix.
