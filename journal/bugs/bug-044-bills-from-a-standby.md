# A recovery read its bills from a standby

**How it showed.** A standby that lagged was first in the biller's URL. `--bills` read it, and 100 events were billed as 200.

**Found by** the review of release 0.2.0, by a model.

**Cause.** Only a writer looked for the primary.

**Fix and cost.** `--bills` takes only a primary, whatever `target_session_attrs` says. If the primary is gone, a standby must be promoted first, as it must for the biller.

**Test.** `TestP7ARecoveryTakesNoBillsFromAStandbyThatLags`.
