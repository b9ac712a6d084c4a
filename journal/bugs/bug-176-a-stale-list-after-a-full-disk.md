# Bug 176: after a full disk, a restart listed stopped sandboxes

**How it showed.** A sandbox was reaped, and the disk then filled for a few seconds. After a restart the list had it as running, and a tracker's reap took back its bill. Found by the promise check. Release 0.2.0 has it too.

**Cause.** A landed segment made way though the list could not be saved. Nothing tried again while few events had passed, and a start replayed across the missing segment.

**Fix.** Before a segment goes, a list that has no room for a second file is written over the first. A save that failed is tried again at each trim and at a clean stop. A start that finds events deleted past the file's place drops the file's sandboxes, rebuilds from the segments that are left, and says `incomplete`.

**Cost.** That last case needs a crash while the disk is full, and a list that has outgrown its file or a file system that cannot overwrite. Sandboxes with no event in the remaining segments are then left out, and `incomplete` stays set, as it does for a list that was too long. A lost or damaged file now sets it too, if segments have been deleted.

**Not done.** A damaged record after the file's place can still hide a stop. Dropping every silent sandbox for one record seemed worse.

**Tests.** `TestP9TheListOutlastsAFullDisk`, `TestP9AListThatLacksDeletedEventsSaysSoAndHasNoStoppedSandbox`.
