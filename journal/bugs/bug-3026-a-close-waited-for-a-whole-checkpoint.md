# Bug 3026: a close waited for a whole checkpoint

**Found by** a model that ran the biller's benchmark on release 0.5.0.

**Shows.** With ten million sandboxes and PostgreSQL 7 ms away, windows of 30 s closed after 46 to 70 s.

**Cause.** The transcript could not be written as fast as blocks came, and was not written at all during a long slice or a checkpoint. So it was never whole, and each close waited for the state to be saved.

**Fix.** [Streams beside the commits](../1420-pages-go-beside-the-commits.md).

**Test.** `TestBug3026TheTranscriptGoesOutDuringACheckpoint`, and `BenchmarkFleet/three-distant`.
