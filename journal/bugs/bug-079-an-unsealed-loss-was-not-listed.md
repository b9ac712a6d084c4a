# An unsealed window with only losses was not listed

**How it showed.** Its manifest had a loss, and `GET /v1/windows` left it out.

**Found by.** The review of release 0.2.0.

**Cause.** The unsealed windows were taken from the ledger's tallies, which only events make. The test's model of the list had the same omission.

**Fix and cost.** The list adds each unsealed window that a loss overlaps. It costs nothing that was measured.

**Tests.** `TestUnsealedWindowsWithOnlyLossesAreListed`. The model in `TestP3AFilteredReadIsTheWholeReadFilteredWhateverStateTheIndexIsIn` now demands them too.
