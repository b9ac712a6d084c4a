# Dropping a cell ended a standby that had added it

**How it showed.** The standby still had `add-cell`, and exited.

**Found by.** The review of release 0.2.0.

**Cause.** Naming a dropped cell there was refused, also in a biller that was running.

**Fix and cost.** It is a warning, and the cell is not billed. Its `--store` may be gone too.

**Tests.** `TestADroppedCellIsToldSoAndEndsNoBillerThatOnceAddedIt`.
