# A welcome that was not sent

**The problem.** A test that says hello with 100,000 runs waited for over five minutes on a crowded machine, while the replica sat idle. It passed 100 times with cores to spare. With 12 copies on one core, 10 hung.

**Wrong guesses.** We suspected the new rule for clocks, then the size of the entry, then a request that was never proposed. A pause of 1.5 s put into the admission changed nothing. A trace showed that the entry was proposed and the wait ended, so the welcome was lost after that.

**The cause.** A session's queue gave its first message and shifted the rest down in one assignment. Go does not say whether the index or the `append` comes first, and it ran the `append`. So when the writer lagged until a heartbeat stood behind the welcome, the host got that heartbeat twice. A real host then drops the connection and tries again. Release 0.1.0 has the same line.

It is now two statements (`TestP8AWelcomeIsSentThoughAnotherMessageWaitsBehindIt`), and a search found no other assignment that reads and shifts one slice. The deterministic simulation has no such queue, so no seed could have found it.

It may explain the landings that took 2 s between machines. That has not been tested.
