# Bug 746: a sandbox that starts just before a step forward gets no renew at its end

**Shows.** In one run on real processes, a sandbox started just before its host's clock stepped forward. The tracker saved no renew for the end of the step, and 5 s were free, with no mark.

**Cause.** Not traced. `mayFollow` in the tracker's `breaks.go` is the suspect.

**Also open.** Of 150 seeded histories with a step of 30 s while the daemon is down, one is misbilled, and none was by release 0.3.0 ([364](../364-bare-times-under-a-stepped-clock.md)).

**Test.** None.

## Closed

A take whose uptime lay between the journal's last look and the step was in no boot, and no break counted as following it. The time until the tracker heard of it was free. `renewAtStep` now renews it at the step. `TestBug746ASandboxThatStartsJustBeforeAStepForwardIsBilledAfterIt` tries 64 orders, of which 8 failed. Those had an empty boot, and so were listed as `unwatched`. The record of the first sighting is gone, so that it had this cause is likely and not proven.

In the second case, the later of two readings contradicted the next change by under a second, which counted as in order. The allowance is now 100 ms. Of 1,000 seeded histories with steps while the daemon is down, two were misbilled. One is now exact (seed 547), and the other is listed as `guessed` (seed 711). See [370](../370-one-rule-for-callers-times.md).
