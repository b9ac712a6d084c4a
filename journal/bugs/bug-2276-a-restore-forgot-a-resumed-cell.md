# Bug 2276: a restore forgot that a cell had been resumed

**Found by** a model that tested the fix of bug 2274 from outside.

**Shows.** A backup from before `--resume-cell` was restored. The biller closed the missing windows without that cell: 100 units became 0, and a reaped sandbox was charged on.

**Cause.** A biller did not look at the events of a dropped cell that it still named.

**Fix.** At its start, and when its cells change, it reads such a cell from the drop on. It exits 1 and names `--resume-cell` if the first event there can still be billed.

**What it cannot see.** A cell that no `--store` names, or that does not answer.

**Cost.** That reading, at each start.

**Test.** `TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged` first starts without the flag.

**Area.** biller
