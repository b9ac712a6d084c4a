# Bug 5013: events that were billed before a recovery never land again

**Area.** store

**Found by** a model-run test of 0.6.0 on real processes. It is what was left of [bug 2432](bug-2432-an-adoption-leaves-out-billed-events.md).

**Showed.** A host was declared lost in a recovery with `--bills`, and its disk turned up. 111 tokens were saved and billed, and a reader got 11. The agent logged nothing, and `host retire` said that all its events had landed.

**Cause.** The cell writes off the events in the recovery's bills once their windows have sealed again, since landing them late would bill them twice.

**Fix.** None has been tried. The events need a mark that each biller judges by its own record. `host retire` asks only the cell, so it needs the journal to say what it has left out.

**Test.** `TestBug5013AnEventThatWasBilledBeforeARecoveryLandsWhenItsDiskTurnsUp`, which is expected to fail.
