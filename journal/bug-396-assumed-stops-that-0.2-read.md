# Bug 396: an assumed stop that release 0.2's biller has read loses its label

**Open.** The report's main part was [bug 393](bug-393-rule-9-never-applied.md), which is fixed.

**Shows.** Hosts are upgraded before billers. If an image's tracker assumes a reap in between, and 0.2's biller saves it, rule 9 never passes over it. Time that the original ran goes unbilled, as under 0.2, and nothing is unresolved. A new database bills it.

**Found by** two testers, both models.

**Cause.** Release 0.2 reads no labels, and the upgrade judges its saved steps again without reading the cells.

**Not tried.** The upgrade could read the cells again for stops with the label, as it does for all of 0.1's events, and mark the saved steps. It was found within half an hour of the release's freeze, too late to change every upgrade from 0.2 safely.

**Test.** `TestP9AnAssumedStopThatRelease02ReadIsPassedOver`, on a database that the code of 0.2.0 wrote.
