# Bug 436: a waiting fence sealed before the daemon could retry a claim

**Showed.** A sandbox started while the agent was down, and `host retire` was given with no `--force`. The agent sealed 40 ms after its start. The retried claim got `sealed`, the command exited 0, and 11 s were billed as none.

**Found by** a tester, who was trying bug 28 on other inputs.

**Cause.** The check for an idle host allowed for the renews that the agent could not take, and not for a claim.

**Fix.** Such a fence also waits until the journal has been able to take events for 3 s, which is the time that callers have for their retries.

**Cost.** A host that returns to a waiting fence retires up to 3 s later.

**Test.** `TestP6AFenceIfIdleWaitsForAClaimThatTheAgentCouldNotTake` failed before the fix. The tester's script passes.
