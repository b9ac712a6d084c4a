# Bug 2403: the rescuer retired a read-only disk on a word that nobody gave

**Found by.** A model that tested this release's candidate from outside.

**Showed.** The program said truly that the machine was off, and its disk was mounted read-only. The repaired machine booted while cut off, and confirmed events under the retired epoch. Their window closed without them, and `host retire` said that the disk could be wiped.

**Cause.** A disk that could not be sealed was adopted as if with `--out-of-use`, which promises that no agent will run there again. `stopped` promises less.

**Fix.** The program must say `"out_of_use": true`. Otherwise the attempt fails by name, and the watermark waits.

**Cost.** A program that mounts disks read-only must add that word.

**Test.** `TestP6RescueLandsADiskThatCanOnlyBeRead`.
