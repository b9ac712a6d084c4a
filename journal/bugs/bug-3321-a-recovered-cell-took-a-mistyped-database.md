# Bug 3321: a recovered cell took a mistyped database

**Showed.** A cell was restored from an archive that ended before its biller's first start, and was given `--bills`. A mistyped `--db` then billed every window again, under other ids.

**Cause.** A new database was refused only for another's record or position, and the survivor had neither.

**Fix.** A recovery's bills refuse it too. Having `--bills` write the record was rejected: that database may itself be restored, and the record's time would then hide the setback from a delivery.

**Second fix.** Such a cell does not know the id prefix either, so `--new-db` made another, and a follower would charge each row again. It now needs `--id-prefix`. Having `--bills` pass the prefix on would not help where the database was lost with the cell. Deriving it from the cells' ids would be wrong, in silence, once a cell had been added.

**Test.** `TestBug3321ACellThatKnowsOnlyARecoverysBillsRefusesANewDatabase`, `TestBug3321AReplacementMustBeToldAPrefixThatTheCellsHaveForgotten`.
