# Bug 2272: a restore that lacked both tables of lines was accepted

**Found by** a model that tested this work from outside. Release 0.4.0 has it too.

**Shows.** With `line_pieces` and `line_batches` both empty, `tally` and `bills` went on, and the view `bill_lines` lacked the lines. A restore without `names` or `run_hosts`, or without rows in the middle of any table, was accepted too.

**Cause.** The check of bug 2040 compared only the ends of some tables with each other.

**Fix.** Every transaction keeps a count of each table's rows in `row_counts`. A biller's load and `cell recover --bills` count all the tables. `bills` and a follower count those that they read, at their start.

**What it cannot see.** A backup of an earlier format has no counts, so its upgrade takes the tables as they are. That checks their ends, and the last window's lines.

**Cost.** One more statement in each commit, and a scan of each table's index at each start.

**Test.** `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` and `TestBug2040ARestoreThatLacksAnyOneRowIsRefused`.
