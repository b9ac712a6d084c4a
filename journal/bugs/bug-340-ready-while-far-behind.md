# A follower that was far behind said that it was ready

**How it showed.** A follower returned over a slow link. For 20 s it refused reads with "cannot confirm that it is up to date", while `/readyz` gave 200 and `plimsoll_store_ready` was 1. A rolling restart would have gone on to the next replica.

**Found by.** A tester, in the promise check.

**Cause.** Readiness asked only whether the replica was running and knew a leader. A read also has to pass a barrier: the replica must have applied all that the leader has committed.

**Fix and cost.** Readiness passes the same barrier. Each probe and each scrape now costs a round to the leader and its majority. On a replica that is behind or cut off, they take as long as a refused read does, which is over a second, and give up waiting after 5 s. `cell init` waits for the same.

**Test.** `TestAFollowerThatIsTooFarBehindToAnswerReadersIsNotReady`, which holds a follower's writes.
The tester's script found 0 of 7 probes ready while a read was refused; its control, with no limit on the link, 0 of 37.
