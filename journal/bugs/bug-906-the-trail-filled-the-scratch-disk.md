# The trail took scratch space that billing needed

**How it showed.** A biller exited with a full scratch disk, although the disk had room for all that did not fit in memory.

**Cause.** The trail of recent events takes up to 4 GiB. It gave up its file only when one of its own writes failed, and not when another file's write did.

**Fix.** A failed write to any of the biller's scratch files drops the trail's file, and is tried again. The trail's next file is half as large.

**Test.** `TestBug906TheTrailLeavesAFullScratchDiskToWhatBillingNeeds`, which catches a planted bug.
