# Bug 5907: the log blamed a cell's watermark when only its stream was failing

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** The path from a cell lost large packets. The log said that it was waiting for that cell's watermark, and pointed to `status`, which showed a healthy cell.

**Cause.** The warning took the last watermark that had been read for the cell's.

**Fix.** It asks the cell. It then says which of four things is so: the cell does not answer, its stream does not arrive, the biller has yet to bill what it has read, or the watermark does stand still. Logging the stream's own last error was tried first, and failed: each new connection's heartbeat clears that.

**Cost.** One request a minute, in a stall.

**Test.** `TestBug5907TheLogBlamesACellsWatermarkOnlyIfThatStandsStill`.
