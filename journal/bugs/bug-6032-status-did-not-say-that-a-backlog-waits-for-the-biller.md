# Bug 6032: `status` did not say that a backlog waits for the biller

**Area.** store

**Found by** a model that read the pacing of a return.

**Showed.** At the cutoff, a biller that was stuck held a returning host's backlog. `status` said only `backlog`, and "wait for the backlog to land". Its estimate of the time left doubled in each second, to 4,623 hours.

**Cause.** No cause stood for [the tether](../../internal/store/flow/README.md#the-tether).

**Fix.** Such a host has the cause `awaits_biller`. There is no estimate once nothing has landed for 3 s.

**Cost.** In any paced return, a host shows that cause between its turns.

**Tests.** `TestBug6032ABacklogThatWaitsForABillerSaysSo` and `TestBug6032ABacklogThatStandsHasNoTimeLeft`.
