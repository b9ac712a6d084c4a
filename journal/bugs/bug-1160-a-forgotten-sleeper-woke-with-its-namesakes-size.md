# Bug 1160: a forgotten sleeper woke with its namesake's size

**Found by** a model that read the code of `--history`.

Under `tally --history`, a name's first life was forgotten. Its old host cleared up late, while the second life slept. Without the first life that host looked like a collector, so the sleeper was forgotten too. The sleeper then woke while a namesake slept in another cell, and was charged the namesake's size, with no entry. In the test that was 2 in place of 8.

The same events are billed rightly if the reap did destroy the sleeper, so the bill can only be marked. A checkpoint now says whether any forgotten sandbox was reaped only by a collector. If so, a wake in a cell where the name is not remembered is listed as `forgotten`. Fleets whose hosts reap their own sandboxes get no new entry. Keeping every collected life was the other choice, and would have let such fleets' history grow for ever.

The property test had judged a name's whole past at once. `TestP9LivesThatAreForgottenOneByOneChangeNoLaterCharge` forgets each life in turn.

Long searches found two more differences from the full rules, each after about 500,000 seeds. In both, the full rules revive a running sandbox that a collector had reaped, so the bill without that life is the truer one.

- A claim goes on with the collected sandbox's instance, hibernates, and is replaced by another claim. A wake in the old life's other cell takes the replaced sleeper. The new entry covers this.
- The collected sandbox's own host reaps it after a later life has ended too. The full rules then decide that the later life's adopt took the collected sandbox, and adjust that life's charge. This is not listed.

**Test.** `TestBug1160AWakeThatMayBeOfAForgottenSleeperIsListed`.
