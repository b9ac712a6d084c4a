# Bug 6201: `--lost-cell` gave up a cell that had come back

**Area.** biller

**Found by** a model that tried to break the fix of bug 5012, on real processes.

**Showed.** A biller with `--lost-cell` waited for the leader's save, and meanwhile the cell came back. The leader was then always working. When it was next restarted, the healthy cell was given up.

**Cause.** That fix added a wait after the last look at the cell's silence.

**Fix.** The wait ends when a silent cell answers, and the flag is then refused as it would have been at the start.

**Cost.** None.

**Test.** `TestBug6201ACellThatAnswersWhileLostCellWaitsIsNotGivenUp`.
