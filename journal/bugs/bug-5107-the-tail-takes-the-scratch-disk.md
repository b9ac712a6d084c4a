# Bug 5107: a tail kept the scratch disk while the biller exited for want of it

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** In a stall, with 128 MiB each of memory and scratch, the biller exited with "no space left on device". The open windows had 61 MiB there, and the cell's tail 45.

**Cause.** The trails gave way when a write failed, but the tails did not.

**Fix.** After the trails, the longest tail gives up its oldest file, until the write succeeds. It grows no longer until a slice has been sealed. The biller warns.

**Cost.** If that cell is then destroyed, those events are not billed. An exit lost all of them.

**Test.** `TestBug5107ATailLeavesAFullScratchDiskToWhatBillingNeeds`.
