# Bug 250: with a full list, a tracker killed between a reboot's reaps and wakes left its absence billed

**Showed.** 17,500 sandboxes ran, the machine rebooted, and others started before the daemon did. The tracker was killed among their claims. The next never woke the old ones, and renewed them from those claims on: 13 s were billed as 31.

**Found by** a tester.

**Cause.** The tracker guessed what had become of a dropped sandbox from the latest listed event, and gave it its wake only if that was a wake. The guess had been patched for bugs 219, 224 and 233. The journal knew all along, since it keeps a hash of each running sandbox that it drops.

**Fix.** A lookup gives each sandbox's `state`, and the reboot that `ended` it. Both trackers go by that, and the rule about wakes is gone. How far a dropped sandbox's renews had got still follows from the order in which a crowd's events are saved (bug 219).

**Cost.** Two fields in a lookup's reply, and `traced` in the file `running`. The journal cannot tell for a sandbox of which it has lost all trace. One from before a reboot is then woken at the tracker's start, so the daemon's absence goes unbilled for it.

**Not tried.** Reading a dropped sandbox's last event from the segments would hold appends up, and fail under a short `--keep`. An id for the wake that any tracker can work out would be forgotten after `--max-late`.

**Tests.** `TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes`, `TestATrackerBillsACrowdThroughReboots` and `TestALookupSaysWhatBecameOfASandboxThatTheListHasDropped`.

**With no lookup.** A `Recorder` that wraps the journal may pass on only the list. So the list now carries an unexported way to ask its journal whether a sandbox is awake. Only a yes is believed, since a wrapper may rename sandboxes. `TestWithNoLookupADroppedSandboxIsBilledThroughAnAbsenceAfterAReboot` shows it. Python needs none: an agent with no lookup gives no outage either.

**With the file `running` lost,** the journal had no trace of the sandbox. That file now has a copy (bug 366).

**Still open** where every trace on the host is destroyed, or a wrapper makes up its own list. A sandbox that an earlier tracker woke then looks like one that none did, and taking it to be awake would bill the second one's outage. `TestADroppedSandboxThatLeftNoTraceIsBilledThroughAnAbsenceAfterAReboot` shows it. That test was briefly changed to accept the lower bill. A second reader found it weaker, as the cell's log may still have the wake, so it is back as it was.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). A take in the history gets a sign for each reboot, and a start renews every running sandbox, so no trace in the list is needed. Its test is now a plain assertion.
