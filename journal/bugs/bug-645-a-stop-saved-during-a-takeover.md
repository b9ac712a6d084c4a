# Bug 645: after a wrong clock, a stop that the old daemon saved during a takeover was passed over

**Showed.** The new daemon's history had the sandbox running, and the daemon then recorded the stop, which the old one had already saved. Within `--max-late` of a wrong clock, every such duplicate was taken for an old change. With no `Alive`, the stopped sandbox was renewed and billed until its next change.

**Fix.** The duplicate counts if it is under a lease older than the tracker, and follows the history both by its time and by its place in the journal.

**Test.** `TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock`.
