# Bug 2272: a restore that lacks both tables of lines is accepted

**Found by** a model that tested this work from outside. Release 0.4.0 has it too.

**Shows.** With `line_pieces` and `line_batches` both empty, `tally` and `bills` go on, and the view `bill_lines` lacks the lines. Only `bills --lines` fails.

**Cause.** The check of bug 2040 starts from a row in one of those tables.

**Still open.** Only the sheets say which windows have lines. In a database without dimensions, each check would parse every sheet. A count of lines in `windows` would be cheap, and needs a new format.

**Test.** `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` expects the failure.
