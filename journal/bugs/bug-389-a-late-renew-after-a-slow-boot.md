# Bug 389: after a slow boot, a late renew misdated a stop with no time

**Showed.** A machine outlives its agent, and reboots an hour slow. Before it reaches the cell, its daemon saves a renew from after the journal's last sign of life, and then a stop with no time. If the renew was dated back from the slow clock, the stop went to that last sign, before the renew. If the renew had a right time, the stop was dated at its append, and the outage was billed.

**Found by** the author of the fix of bug 385, with its test.

**Cause.** A slow reading is below the sandbox's end, and so does not raise it. A right time is above all of the slow clock's, and so is taken to be of this boot. Both are decided before the clock's error is known.

**The first fix** had the shift decide again, by true times. But it knew only the last reboot and the present boot's clock, and told a stop with no time by its clock or by its time. That left a second reboot, a rescue, and [bug 408](bug-408-a-corrected-slow-boot-bills-the-outage.md).

**Fix.** Both facts are now recorded. Each spell of a blind boot keeps the last sign of life before that boot, and the record of a stop says that it gave no time, whichever clock dated it. The shift then has one rule for every boot, and does not ask which clock was slow: a sandbox ended with the first reboot after its last event (`lateends.go`). It applies to the stops, and to the list for sandboxes that have had none. Events that have landed count too, while the journal has them.

**Cost.** A new JSON field in the file of spells, so its version stays. While it shifts after a reboot, the journal keeps the name of each sandbox in the backlog, and it reads the landed events of those spells once.

**Limits.** If the slow boot never reached the cell, its error can be [a guess](../../docs/reference/limits.md). A renew with a right time may then seem to be of that boot, and the stop stays with that boot's stamps.

**Tests.** `TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell`, `TestP9ALateRenewDatesAStopWhateverComesBetween`, and the others in `lateend_test.go`.
