# Bug 5102: the transcript starved the save that a close waited for

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With events at 1.5 MB/s, a link to PostgreSQL of 0.6 MB/s and a state of one sandbox, closes took 15 s, then 40 s, and then stopped.

**Cause.** Every free stream went to the transcript, even to one that no checkpoint could use any more. [Abridging](../1740-the-transcript-is-abridged.md) made that load harmless, since it was mostly labels, but left the cause.

**Fix.** The transcript never has the last stream, and on SQLite's one stream the state gets every fifth turn. A save that a window waits for goes first. Pages that nothing can use are dropped.

**The same mistake elsewhere.** Three queues could grow before a close:

- Each short window added its transcript however much was already waiting. Now it waits for a save if that is less to write than both.
- Windows went on extending a transcript that had reached its bound ([bug 3660](bug-3660-transcripts-fill-the-database.md)). Now they wait for a save.
- A save was made when it was due, even if the last was still being stored. Now it waits for that.

**Cost.** On SQLite, the transcript goes a fifth slower during a save.

**Tests.** `TestBug5102SavesDoNotQueueBeforeASlowDatabase`, `TestBug5102TheTranscriptLeavesAStreamForASave`, `TestBug5102ASaveGetsItsTurnOnTheOnlyStream` and `TestBug5102ATranscriptThatCannotBeUsedIsNotWritten`.
