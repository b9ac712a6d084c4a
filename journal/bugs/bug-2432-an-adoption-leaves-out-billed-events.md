# Bug 2432: an adoption leaves out events that were billed before a recovery

**Found by** a model that tested from outside. Release 0.4.0 has it too.

**Showed.** A host was declared lost in a recovery with `--bills`. Its disk turned up, and `host adopt` exited 0 without landing the events that those bills had. Readers and the archive never got them. A billing database that was restored from an older backup charged 100 of 1,000 tokens, and went on charging a reaped sandbox. Only the windows of the loss said so.

**Cause.** The cell keeps the recovery's bills for good, and writes their events off once the windows have sealed again.

**Fix.** The adoption lands what it can. If the disk still holds billed events that the cell lacks, it then exits 1, counts them, and says to keep the disk. With `--out-of-use`, the journal's copy stays too.

**Cost.** That adoption fails each time, even if no database needs the events.

**What is left.** The events still do not land, so a database that is behind those bills still bills wrongly. Landing them was not tried. As late events, the database that has them would bill them twice, so they would need a mark that each biller judges by its own record. An agent that starts on the disk, `host retire` and the rescuer do not say that events were left out.

**Tests.** `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled` and `TestBug2432AnAdoptionThatLeavesOutBilledEventsIsNoSuccess`. The latter also expects the event's absence as a known bug.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md). A database that lacks those events stops until it is given `--accept-loss`, and every later range lists that. The events stay on the kept disk. See `TestBug2432ARestoreFromBeforeARecoverysBillsStops`.
