# Bug 2432: an adoption leaves out events that were billed before a recovery (open)

**Found by** a model that tested from outside. Release 0.4.0 has it too.

**Showed.** A host was declared lost in a recovery with `--bills`. Its disk turned up, and `host adopt` exited 0 without landing the events that those bills had. Readers and the archive never got them. A billing database that was restored from an older backup charged 100 of 1,000 tokens, and went on charging a reaped sandbox. Only the windows of the loss said so.

**Cause.** The cell keeps the recovery's bills for good, and writes their events off once the windows have sealed again.

**Why it is open.** No fix has been tried. If the events landed as late ones, the database that has them would bill them twice, so they would need a mark that each biller judges by its own record. The adoption could at least fail and say that the disk must be kept, but the rescuer would then have to tell that from other failures.

**Test.** `TestBug2432AnAdoptionThatLeavesOutBilledEventsIsNoSuccess` expects the failure.
