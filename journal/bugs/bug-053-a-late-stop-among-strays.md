# Bug 53: a late stop between two renews was not taken back

**Showed.** Reap, renew, renew, and then a late stop between the renews. The rows gave 8 s; the rules and `--explain` gave 1. Found by the review of release 0.2.0.

**Cause.** The biller puts a sandbox's older steps away behind a stand-in, and fetches them for an event before the last step's beginning. But renews that begin a stay confirm each other, so a stop anywhere among them depends on the earlier reap. A stand-in also hid that a stay with a lease of 0 in its middle had been counted as unsized.

**Fix.** For a stay that its renews began, the horizon follows the last of them. A stay that covers nothing at its last step keeps its steps.

**Cost.** Such a sandbox asks the archive more often.

**What release 0.2 overcharged.** Its state does not say which names it had judged without their past, but its rows do. At the upgrade, each tenant that has such renews has its rows compared with all its sandboxes (`billing/refund.go`). An excess that those renews can explain is taken back, and any other difference leaves them unresolved. That reads the saved state once for each such tenant, while the window waits. A tester's comparison of upgraded databases with a new one found the overcharge, at its seeds 4 and 5, and now finds no difference.

**Tests.** `TestP9AStandInChangesNothing`, `TestP9StraysThatRelease02ChargedAreTakenBack` on a database that 0.2 wrote, and `TestP9RowsThatStraysCannotExplainAreLeftUnresolved`.
