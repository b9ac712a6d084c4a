# Bug 2054: `--start-over` erased the only copy of refused rows

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** After a new database began with `tally --from`, a kept row was neither sent nor listed.

**Cause.** `Rewind` deleted kept rows, and their windows' second markers.

**Fix.** Both stay; see [entry 632](../632-starting-over-compares.md).

**Cost.** None.

**Test.** `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged`.
