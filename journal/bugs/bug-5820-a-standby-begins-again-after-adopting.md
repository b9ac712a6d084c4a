# Bug 5820: a standby begins again after adopting

**Area.** biller

**Found by** a model that ran returns at the cutoff on real processes, with `--memory` of 128 and 256 MiB.

**Showed.** A standby threw its pass away 30 to 75 ms after it had adopted the leader's state. Amounts were right.

**Cause.** A standby's scratch file is limited to a quarter of `--memory`. An adoption drops the history in it from the queue, but leaves it in the file, as a preview may still be reading it. So it still counts.

**Fix.** An adoption lets go of the file at once. A preview that still needs it finds a page missing and is made again, as it already was when the archive is merged.

**Test.** `TestBug5820AnAdoptionFreesTheStandbysScratchFile`. The script that showed it passes.
