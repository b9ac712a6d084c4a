# Bug 396: an assumed stop that release 0.2's biller had read lost its label

The report's main part was [bug 393](bug-393-rule-9-never-applied.md).

**Showed.** Hosts are upgraded before billers. If an image's tracker assumed a reap in between, and 0.2's biller saved it, rule 9 never passed over it. Time that the original ran went unbilled, as under 0.2, and nothing was unresolved. A new database billed it.

**Found by** two testers, both models.

**Cause.** Release 0.2 reads no labels, and the upgrade took each of its saved stops for one with no label.

**Fix.** Such a stop's label is now unknown. Where rule 9 would pass over it if it were assumed, the rules call its step inexact, as they do for a hidden renew, and the biller reads that one event from the cell. That happens at the upgrade, or later, when the other journal's event comes. The step is then marked, and replaces the archive's copy. If the cell has dropped the event, the stop stands and is unresolved as `not_retained`.

**Cost.** A new flag of a step, in a format that only this release has. A filtered reading for each such stop, which takes two epochs of one host within a lease. One that is long gone is unresolved even if it had no label.

**What was set aside.** Reading all that each cell retains at every upgrade from 0.2, which would hold the first window for as long as that takes.

**Tests.** `TestP9AnAssumedStopThatRelease02ReadIsPassedOver`, on a database that the code of 0.2.0 wrote. `TestP9AChangeOfRulesFindsTheAssumedStopsThatTheFormerRead` holds upgrades amid generated images to the naive rules, and passed on 600 histories. `TestP9AStopWhoseLabelIsNeededAndGoneIsUnresolved`. The tester's script passes with `upgrade`.
