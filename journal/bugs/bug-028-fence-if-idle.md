# Bug 28: a fence without --force sealed a busy host

**Showed.** `host retire` fenced a host that was cut off. It sealed on its return, its reap got 410, and 9 s was billed as 20.

**Cause.** The leader asked whether the host was idle, and then fenced with no condition. A host that could not be asked passed, and so did one that saved a claim just after it had answered.

**Fix.** The condition is in the notice, the ledger and the standing. The shipper seals only when no sandbox is covered and no hold is open, by the test that `Retire` uses, under the lock that appends take. Until then the host counts as healthy, so the frontier waits for it as ever, and its detail names the sandboxes. A later fence without the condition is an entry's `forced`, so readers still see one `fenced` notice.

**Cost.** Three protobuf fields, which an older release ignores: it then seals at once, as before. `host retire` can wait for as long as a sandbox runs, and says so.

**Tests.** `TestP6AFenceIfIdleWaitsForTheSandboxesOfAHostThatWasAway`, `TestP6TheConditionOfAFenceAndItsForcingOutlastTheLeader` and `TestP6AFenceIfIdleWaitsForAHold`. `TestP6RetireWaitsForTheSeal` expected the bug: its host had three claims and no stop. It now sees the wait, and then forces it.

**Who found it.** The review of release 0.2.0, by a model.
