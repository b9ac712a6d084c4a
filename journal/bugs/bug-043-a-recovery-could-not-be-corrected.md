# A recovery's watermark and bills could not be corrected

**How it showed.** `--bills` refused a `--watermark` that was too low and said to recover again. That was refused too, the runbook said to go on, and 100 events were billed as 200. Stale bills could not be replaced either.

**Found by** the review of release 0.2.0, by a model.

**Cause.** Both were taken once for a life, and hosts acted on them at once.

**Fix.** Until the confirmation, a correction begins the same life again in the log, with a higher watermark, and every host is made to judge its events anew. `--bills` first says how far the biller has closed, even if its record cannot be used. That raises the watermark, and drops any record that reaches less far. A host does nothing before the confirmation that a later record would show to be wrong.

**Cost.** Two more requests for operators, and no new entry type. More events wait for the confirmation. A watermark that is too low still passes if no database is given, as nothing in the cell then knows better.

**Tests.** `TestP7ASlipInARecoveryIsCorrectedAndNothingIsBilledTwice`, `TestP7ARecoveryTakesCorrectionsUntilItIsConfirmed` and `TestP7StaleBillsMoveNoEventBeforeTheyCanBeCorrected`.
