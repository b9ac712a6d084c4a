# Bug 1191: a rescue that worked was reported as failed

**Found by.** A model that ran the tests on a saturated machine.

**Showed.** `TestRescueOutlastsAProgramThatHangsFailsOrPrintsNonsense` failed in two of twelve runs, on one core shared with 80 busy loops. The host had retired with all its events, and the rescuer counted `action_failed`.

**Cause.** The adoption and the check on it shared one `--timeout`, which ran out during the check. No later attempt corrected the report, since the producer had left. A declared loss whose reply came late was misreported in the same way.

**Fix.** Once an action has begun, the rescuer asks the cell what came of it, with a timeout of its own.

**Test.** `TestBug1191ARescueThatTakesEffectAsItsTimeRunsOutIsReportedAsDone`.
