# Bug 2274: a host that returned to a dropped cell was billed twice, or not at all

**Found by** a model that tested the manual's steps from outside.

**Shows.** The manual said to give the cell a database of its own, with `--from`. If hosts were let in within a second of that time, the whole backlog landed in a window that was left out: 0 of 100 units were billed. If a lease still ran, both databases charged it, and the reap reached only the new one.

**Cause.** Two databases shared one cell's sandboxes, and neither knew of the other.

**Fix.** The database that dropped the cell takes it back, with `tally --resume-cell`. The host's events are then late events like any others, and adjust the leases. A new database refuses a cell that is marked as dropped, and names that flag. `GET /v1/status` has `dropped_by` for that.

**What failed.** More waits in the manual's steps. They still left a lease charged to its end, whenever its sandbox had stopped. `--add-cell` cannot do this job, since it may stay in a config file and would undo every drop.

**What is left.** A cell that is opened to hosts first, and takes an event, cannot be resumed. That is refused by name.

**Test.** `TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged`, and `TestBug2274AHostThatReturnsToADroppedCellIsBilledOnceByTheFleetsDatabase` on real processes.

**Area.** biller
