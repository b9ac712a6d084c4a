# The log's base could lose its term

**How it showed.** Only in a test of two goroutines. A follower that is given such a base with a checkpoint empties its log.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** The first index and its term were read in two steps, and retention could drop a segment between them.

**Fix and cost.** `Log.Base` reads both under one lock.

**Tests.** `TestTheBaseHasItsTermWhileRetentionRuns`, which fails without the fix.
