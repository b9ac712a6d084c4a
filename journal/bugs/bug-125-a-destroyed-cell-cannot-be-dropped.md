# A cell that was destroyed with no archive could not be dropped

**How it showed.** `tally --drop-cell` waited for the cell if a `--store` named it, and exited if none did. That database then billed no cell.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** A drop needs the cell to show that its hosts have left, and that a checkpoint has all its events.

**Fix and cost.** `tally --lost-cell` is the operator's word that it is destroyed, and is refused if it answers. It is a flag of its own, since `--drop-cell` with a `--store` that was removed too early must go on failing. Billing resumes from the last checkpoint without the cell. Each window from the last closed one up to that moment records the loss. Closed windows after the checkpoint keep their bills, and are listed as `resealed`, since the biller has forgotten their events. As with a lost host, its sandboxes are charged to the end of the last lease that is known. The pin gains two fields.

**Tests.** `TestDroppingACellThatWasDestroyed`, which showed the bug, now gives the new flag and checks the bills. Also `TestP7ALostCellChangesNoClosedWindowAndNoOtherCellsBills`, `TestACellIsLostBeforeTheFirstCheckpointWithItsStoreStillNamed` and `TestOnlyASilentCellOfTheDatabaseCanBeLost`.
