# Bug 161: a tracker on a restored journal reaped sandboxes at the time of the backup

**How it showed.** 18.5 s that had landed was billed as 0. Found by a tester.

**Cause.** The list was the backup's, and nothing said so. Even after the recall, only a stop of the original changed it.

**Fix.** The recall brings each listed sandbox up to its last landed event. Until then a copy's list says `behind`. A tracker waits 2 s for that to end, and otherwise saves no reap of its own.

**Cost.** On a copy that is cut off, a sandbox that died unrecorded is charged to the end of its lease, and stays listed, until a tracker starts again.

**Tests.** `TestABackupsListIsBehindUntilItHasRecalledItsOriginal`, and "a copy that has not heard what its original saved" in `TestATrackerTakesUpAHistory`.

**An image with no witness.** A tracker now also waits up to 2 s for the first word from the cell after a boot, if a listed sandbox was ended by it. A cut-off boot starts that much later, and loses no time by it ("an image that learns from the cell that it is a copy", and "a cut-off boot, whose sandbox does not wait for the cell").

## An image that is cut off for longer

It has just what a power cut at the image's time would leave, and that calls for the reap. So the reap is saved, and is corrected once the journal knows more.

**Fix.** The recall comes before the copy sends anything. It now finds each unsent stop that has no meters and whose time came from an outage: that of one of the last 32 reboots, or of the sandbox's previous event in an unchecked boot. If another journal has gone on with that run, the stop moves to the last event that it landed before this boot, or before this journal's next event of the sandbox. It keeps its first time and its checksum. It stays if the other journal's next event is a take, since the outage was then real. This also serves a daemon with no tracker.

**Cost.** A recall after a reboot reads the unsent events once more, and rewrites the segments that have such a stop. The file `running` lists the outages. Only what had landed by then can be known: a stop still falls within a run whose later events land afterwards, as from the original's disk or a clone that is still running.

**Ruled out.** Dropping the stop would break P1, and bill the rest of the lease. Putting it off until the cell answers would lose it if the daemon restarted after the wake. A renew with no lease in its place would leave the same gap.

**Tests.** `TestAnImageThatIsCutOffTakesBackNothingThatItsOriginalLanded`, which lacked the recall and now has it, and `TestAStopAtARealPowerCutStaysThereThoughAnImageHasWokenItsSandbox`. With real processes, an image that was cut off at its boot left both bills right to a millisecond.

## Events that land afterwards

A second reader, a model, proposed a mark on the reap, and a rule that passes over a marked one within a run.

**Fix.** A tracker gives its own reaps the label `plimsoll.assumed`. By rule 9, such a stop is left out if its host's next event is a renew or stop from another epoch, within the lease of the event before. At first the real biller never saw the label: that was [bug 393](bug-393-rule-9-never-applied.md).

**Ruled out.** With no mark, a real stop that an image hears of late looks the same. Within one epoch the rule would bill an outage up to a needless reap after it.

**Cost.** The biller looks through each shape's labels, and keeps such a stop as a step by itself. A daemon with no tracker must set the label. If the image's own wake comes before the original's next event, the time between its reap and that wake stays unbilled, as a power cut leaves the same events. If a journal takes a new epoch between an assumed reap and a needless stop, both within one lease, the time between them is billed.

**Tests.** `TestAnImageTakesBackNothingThatItsOriginalLandsAfterwards`, the cases with `assumed`, and the kind "images" of `TestP9BillsAreThoseOfTheNaiveRules`.
