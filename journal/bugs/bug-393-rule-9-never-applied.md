# Bug 393: rule 9 never applied in the real biller

**Showed.** A sandbox that ran 8 s, with another journal's assumed reap at 2 s, was billed 2 s, and nothing was unresolved. So the last part of [bug 161](bug-161-restored-journal-reaps.md) was not fixed.

**Found by** two testers, both models. The second's report is [bug 396](bug-396-assumed-stops-that-0.2-read.md).

**Cause.** The biller reads with `Bare`, which left out every label. The tests of rule 9 gave labelled batches to the fold, or used a fake cell. The second reading after an upgrade from 0.1 did not look at the label either.

**Fix.** A bare block keeps the one label `plimsoll.assumed`, and that second reading marks the stop. Turning `Bare` off would have cost the ids' bytes and the biller's turn at a replica.

**Cost.** One comparison for each label of a shape. A program that reads with `Bare` now sees that label. No format or protocol changes.

**Tests.** `TestP9TallyPassesOverAnAssumedStop` runs a store, two journals and `tally`, at the log's end and from a backlog. It, `TestBareEventsKeepOnlyTheLabelThatBillsDependOn` and `TestP9AnAssumedStopThatRelease01ReadIsPassedOver` each fail without the fix. The last resumes a database that the code of 0.1.0 wrote. The audit's writers still never send the label.
