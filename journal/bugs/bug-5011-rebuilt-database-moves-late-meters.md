# Bug 5011: after a recovery, a new or restored database bills late meters in other rows

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A passed host's meters were billed late. The cell was then recovered from a survivor that lacked them. A replacement, or an older backup, billed them in other rows: 201 for 101.

**Cause.** The times at which events were due end with the cell's earlier life. Only the database that closed those windows still knows.

**Fix.** Any other database with those ids exits 1 before it reads, unless it starts after those windows. `cell recover --bills` now tells the cell of the database, and where its last window with late events ended. So nothing is refused if the survivor had cut those windows, or if they had no late event.

**Cost.** Two fields in the recovery's bills, at level 4. Without them the biller takes every window at the cutoff before the recovery to be lost. That is so at level 3, without `--bills`, and after a second recovery.

**What failed.** A first trial went by the recovery's watermark alone. It refused a database that had closed nothing, and every replacement after any recovery.

**Test.** `TestBug5011OnlyTheDatabaseThatClosedThemGoesOnFromWindowsWhoseCutsAreLost`, `TestBug5011ARecoveryThatLosesNoLateEventLetsTheDatabaseBeReplaced`. `TestCutoffBills` now rebuilds after recoveries too, but its usual 20 seeds pass without the refusal.
