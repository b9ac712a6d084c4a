# Bug 5910: each close rewrites the tallies of all unproven windows

**Open.**

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** At the cutoff, after a host had been away for 21,600 windows, each close of an empty window wrote 1.7 MB and took 70 ms. That is 80 bytes for each unproven window of each such cell. Amounts were right. With hourly windows, a month's absence costs 58 KB.

**Cause.** A checkpoint has what was billed of each unproven window, for its proof, and each commit writes the checkpoint whole.

**Fix.** None tried. Table `windows` has the same tallies, so a load could add them up. It must then leave out the late events of windows after its checkpoint, and agree across recoveries and `--from`. A mistake there would keep every window open.

**Test.** `TestBug5910ACheckpointDoesNotGrowWithAnAbsence`, which is expected to fail.
