# Bug 2211: a change that was sent twice left a gap in the history

**Found by.** `TestRestartsAndStallsChangeNoLine`, with seed 3.

**Showed.** After two restarts of the agent, a woken sandbox's meters went to the dimensions that it had before its last resize.

**Cause.** A client sends its queue again after a restart or a lost reply. The agent then calls a change outdated if a take or stop follows it, and the client kept that change out of its next history.

**Fix.** The client keeps such a change if it was in order, and the take or stop behind it counts.

**Cost.** None.

**Tests.** One in each client's tests of its outbox.
