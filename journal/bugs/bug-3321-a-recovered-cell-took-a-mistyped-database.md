# Bug 3321: a recovered cell took a mistyped database

**Showed.** A cell was restored from an archive that ended before its biller's first start, and was given `--bills`. A mistyped `--db` then billed every window again, under other ids.

**Cause.** A new database was refused only for another's record or position, and the survivor had neither.

**Fix.** A recovery's bills refuse it too. Having `--bills` write the record was rejected: that database may itself be restored, and the record's time would then hide the setback from a delivery.

**Left.** Such a cell does not know the prefix until the biller has started once. A `--new-db` before then makes another, at which `deliver` stops.

**Test.** `TestBug3321ACellThatKnowsOnlyARecoverysBillsRefusesANewDatabase`.
