# Bug 5132: an upgrade by a rotated role broke the views

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A biller upgraded the database while it was logged in as a member of the tables' owner. The views then refused everyone, and the owner could bill no more.

**Cause.** The new tables belonged to the member, and the views read with the owner's rights. The upgrade copied only explicit grants of `SELECT`.

**Fix.** Each new table gets the owner of `windows`, and every grant that `windows` has (`schema.KeepRights`). So a biller whose role only has grants also goes on after someone else's upgrade.

**Cost.** The owner needs `CREATE` on the schema, or the upgrade is refused whole.

**Test.** `TestBug5132AnUpgradeByAMemberOfTheOwnerLeavesEveryRoleItsRights`.
