# A user's view stopped the upgrade of a SQLite file

**How it showed.** `tally` exited at each start.

**Found by.** The review of release 0.2.0.

**Cause.** The upgrade drops the view `bills` and renames a table. A rename checks every view, and the user's was broken for that moment.

**Fix and cost.** The rename runs under `legacy_alter_table`, which leaves views alone.

**Tests.** `TestAUsersViewOnBillsOutlivesTheUpgradeOfAFile`.
