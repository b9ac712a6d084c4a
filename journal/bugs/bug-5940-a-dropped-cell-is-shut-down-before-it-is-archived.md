# Bug 5940: a dropped cell is shut down before its last window is archived

**Area.** archive

**Found by** a model that followed the manual on real processes. Release 0.6.0 has it too.

**Showed.** The cell was shut down as soon as the biller had dropped it. Its last window never got its Parquet file. Bills were right, and the archive's recovery files had the events.

**Cause.** The manual's steps never waited for the archiver, which writes a window up to 10 s after its end.

**Fix.** The step now waits until `archive verify` shows the window. The biller does not wait, so that a stopped archiver cannot hold up a drop.

**Cost.** None.

**Test.** None, since only the manual has changed. A model ran the new step.
