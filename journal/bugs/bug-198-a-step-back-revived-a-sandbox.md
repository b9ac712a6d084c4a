# Bug 198: after a small step back, a restart revived a sandbox that a reboot had ended

**How it showed.** In two seeds of the simulation, a sandbox had `ended` before a restart of the agent, and not after it. Found by the author of a change to the replicas, which gave those seeds another course. It was never released.

**Cause.** Whether a time is from before the reboot goes by the least offset that the boot's clock has had. Every step back lowered that, so a start replayed events by another line than they were first noted by.

**Fix.** It falls only for a clock that shows a time from before the journal was opened, or is more than `--max-skew` lower. The list is then saved at the next trim, and a crash before that can still replay by the new line.

**Test.** `TestP9ASmallStepBackRevivesNothingAtARestart`.
