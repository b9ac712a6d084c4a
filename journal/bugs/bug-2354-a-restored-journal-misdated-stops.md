# Bug 2354: after a reboot, a restored journal misdated stops

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A machine fell, and came back on its journal's backup. Its daemon sent reaps with no time. A sandbox from before the backup had 13 s billed as 1, and one from after it had 1 s billed as 13.

**Cause.** The copy took the backup's last sign of life for the moment of the fall. It did not list the later sandbox, as in [bug 2353](bug-2353-a-restored-journal-lacked-sandboxes.md), so it stamped that stop.

**What failed.** Both were made to end at the last event that the original had landed. That missed stops that were saved before the first connection, and was undone with the change for bug 2353.

**Fix.** Both end at the last event that the original landed before the boot. The first reading of the log also moves the stops that were saved before it. A sandbox that the copy has taken or renewed itself keeps its end.

**Cost.** Only the original saw the fall, so at level 2 such a stop is marked `guessed`.

**Test.** `TestP9ARestoredJournalEndsSandboxesWhenItsOriginalLastRan`.
