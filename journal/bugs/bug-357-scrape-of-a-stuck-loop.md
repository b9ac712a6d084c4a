# Readiness and the metrics could block on a replica whose loop was stuck

**How it showed.** It was not seen in a run. Once a stuck loop's queue was full, `/readyz` and `/metrics` would wait for ever, past their limit of 5 s.

**Found by** a reread of the fix of bug 340, by a model.

**Cause.** A call waited for its answer only until its context ended, but for a place in the queue with no limit.

**Fix and cost.** The context limits both, for barriers and for every other call. It costs nothing.

**Test.** `TestCallsGiveUpOnALoopThatIsStuckWithItsQueueFull` fails without the fix.
