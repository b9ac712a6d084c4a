# Bug 3621: a test hoped that its hosts would return together

**Showed.** In CI, `TestP1BacklogThatIsCopiedToFollowersIsWholeOnEach` gave up waiting for a follower to use a copy. So did two of three runs on starved cores.

**Cause.** The test's, and not the store's. A leader asks for copies once backlog queues, which takes more than one host's share of the credit. The test slows the followers' syncs to 0.7 s, and a welcome waits for a commit. So once one host's backlog was landing, the others were welcomed 4 to 9 s later. Each host's 10 MB had then landed, or had its credit, before copies were asked for.

**Fix.** Each host keeps 10 MB of backlog until a copy has been used. The leader still decides by itself, and every event is still checked on each replica. Forcing copies with `AlwaysFanOut` would have left that decision untested on real processes.
