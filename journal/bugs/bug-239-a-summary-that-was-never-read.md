# Bug 239: an upgrade adjusted by a summary that release 0.2 never read

**Showed.** Under release 0.1, a sandbox was reaped, and renewed in a later window. After upgrades to 0.2 and then to this release, what 0.2 had billed was not taken back for a dead sandbox, and was charged twice for one that ran. Nothing was unresolved.

**Found by** a tester.

**Cause.** Release 0.1 archived a summary at the reap and made another at the renew. Release 0.2 charged by the second alone, unless an event made it read the archive. The revision took both for what had been charged.

**Fix.** The state does not say which 0.2 had read, but the rows do. If a summary runs past the upgrade and an archived one may change it, the tenant's rows are compared with all its sandboxes, as for bug 53 (`noteUnread` in `billing/refund.go`). An excess is taken back. Any other difference leaves the sandbox unresolved.

**Cost.** The upgrade reads the saved state once more for each such tenant, while the window waits. A shortfall is listed, and not charged.

**Tried first.** Checking only summaries that lack a claim or a term passed the test as first written, and not the tester's case. Release 0.1 had copied the claim into the second summary. The test now has both kinds.

**Test.** `TestP9ASummaryThatRelease02NeverReadChangesNoBill` fails without the fix, on a database that the code of both releases wrote.
