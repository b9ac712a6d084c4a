# Bug 5133: a logical copy stopped at the upgrade

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A subscriber that got the two tables which the changelog named still failed for good, and its slot kept the primary's log.

**Cause.** The upgrade also changed `windows` and the views, and logical replication carries no change of schema.

**Fix.** [The manual](../../docs/operating/upgrading.md#postgresql) has steps that take the whole schema from the primary, so they hold for every upgrade. The test runs those very commands on two servers. It also checks that every table can be published.

**Cost.** The subscriber copies all rows again. A list of each release's changes would spare that, but such a list is what was wrong.

**Test.** `TestBug5133TheManualsStepsKeepALogicalCopyThroughAnUpgrade`.
