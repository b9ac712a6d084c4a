# Bug 2040: a restore that lacked lines or adjustments was accepted

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** After a restore without `adjustment_sheets`, `unresolved` or `line_pieces`, `bills` gave less and exited 0.

**Cause.** The check of the tables left those out.

**Fix.** A biller's load, `bills` and the stream compare the ends of those tables, and of `line_batches`, with the tables that count them. [Bug 2272](bug-2272-a-restore-without-both-tables-of-lines.md) covers the other tables.

**Cost.** Each start may read the table `windows` twice.

**Test.** Four more damages in `testContradictions`.

**Area.** biller
