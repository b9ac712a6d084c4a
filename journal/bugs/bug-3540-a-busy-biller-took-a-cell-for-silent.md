# Bug 3540: a biller that was behind took a cell for silent

**Showed.** With ten million sandboxes, the biller logged that it had stored what was read of a silent cell, although the cell was serving. It then saved its whole state, for 10 s, and fell further behind.

**Cause.** Silence was timed from the cell's last fold. A biller whose memory is full folds nothing until slices have been billed, while the cell's pages wait in its own queue.

**Fix.** A cell is not silent while any of its pages waits to be folded.

**Test.** `TestBug3540ACellIsNotSilentWhileItsPagesWaitForTheBiller`.
