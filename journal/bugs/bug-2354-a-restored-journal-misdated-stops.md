# Bug 2354: after a reboot, a restored journal misdated stops

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A machine fell, and came back on its journal's backup. Its daemon sent reaps with no time. A sandbox from before the backup had 13 s billed as 1, and one from after it had 1 s billed as 13.

**Cause.** The copy took the backup's last sign of life for the moment of the fall. It did not list the later sandbox, as in [bug 2353](bug-2353-a-restored-journal-lacked-sandboxes.md), so it stamped that stop.

**Fix.** Both end at the last event before the reboot that the original landed.

**What is left.** The time from that event to the fall is free and unlisted, and the list's `down` is still the backup's.

**Cost.** None in formats or protocol.

**Test.** `TestP9ARestoredJournalEndsItsSandboxesWhenItsOriginalLastRan`.
