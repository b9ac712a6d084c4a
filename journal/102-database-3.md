# The biller's database, again

A close was one transaction with the rows, the shards and the archive's tree. In a database's third hour it made 6,271 round trips. A dropped connection cost the state, and 21 s to read it again. One tenant's month took 10 s.

**A window's commit has no state.** A bill is a function of the events, so a restart can bill again from any earlier checkpoint and pass over what is closed. Checkpoints are written apart, 2 MiB at a time, behind any window. Every transaction swaps one row, with a commit number and the writer's random name. That fences a rival, and tells a writer whose answer was lost that it did commit, so an error is only a retry.

A checkpoint in the middle of a window holds events that `cell recover` may lose. So the last one from before the open window is kept too, and a new life sends the biller back to it.

**History is sorted runs**, merged eight at a time, in order of tenant so that an explanation reads a range.

| Option | Why not |
| --- | --- |
| A row for each sandbox | Ten million short lives in a return, at the rate that [plain rows](66-sheets.md) had |
| The [tree](65-the-archive.md) | It changes in place, so it must be in the checkpoint's transaction, and it cannot be rolled back |

A return makes about 145 MiB of history for each hour of backlog. No bill needs that written, so it waits in a scratch file while windows close.

**Each tenant is on one sheet for good**, with 31 others. A month is then 745 small reads: 50 to 90 ms. We first let SQLite plan the view freely. For any query of all tenants it went through the tenants, and so parsed each sheet 32 times; a month had not finished after three minutes. `likelihood` and a unique index steer it, and a test reads the plans. PostgreSQL chose well, and reads the whole month in 16 s.

**The upgrade** has only summaries, under hashes of cell and name. Each becomes one made-up step, which waits for an event to give its name. Our first made every take a claim, which lost who had taken over from whom, and an old owner's reap then cut the new owner. The audit found that. Which takes had crossed between cells cannot be rebuilt from summaries, so it is [read from the cells](186-one-sandbox-in-two-cells.md).
