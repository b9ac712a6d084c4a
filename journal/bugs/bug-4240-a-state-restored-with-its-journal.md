# Bug 4240: a collector's state that was restored with its journal counted again

**Area.** collect

**Found by** a second reading of the fix of bug 4102. No release has it.

**Showed.** One backup had both the agent's journal and `--state`, and both were put back without a reboot. The journal named the state's tracker as its latest, and had none of the later ids, so it saved a meter for CPU time that was billed. Only a reading of the cell's ids could stop that, and only if it came first, and the backup was younger than `--max-late`.

**Fix.** The collector says when its state was saved. A journal that has been a copy since then vouches for no tracker, so the counters start from their present readings.

**What is left.** A journal that is rolled back with its inodes and its witness looks like the original. That takes a reboot, which ends every cgroup, or a snapshot of a running machine, which takes the counters back too.

**Test.** `TestBug4240ARestoredJournalVouchesForNoState`
