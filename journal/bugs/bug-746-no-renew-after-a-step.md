# Bug 746: a sandbox that starts just before a step forward gets no renew at its end (open)

**Shows.** In one run on real processes, a sandbox started just before its host's clock stepped forward. The tracker saved no renew for the end of the step, and 5 s were free, with no mark.

**Cause.** Not traced. `mayFollow` in the tracker's `breaks.go` is the suspect.

**Also open.** Of 150 seeded histories with a step of 30 s while the daemon is down, one is misbilled, and none was by release 0.3.0 ([364](../364-bare-times-under-a-stepped-clock.md)).

**Test.** None.
