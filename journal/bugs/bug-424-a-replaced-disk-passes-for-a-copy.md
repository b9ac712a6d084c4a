# A replaced disk passed for a copy after a recovery

**How it showed.** While the survivor was away, a host retired and got a new journal. After the recovery, that journal's events in open windows landed under a new epoch, though nothing had been copied. They lost their receipts, and one that a reader had taken got a second exported id.

**Found by** a tester, which is a model.

**Cause.** The second fix of bug 23 took any billed run of the host that the cell did not know for a copy's. The bills did not say which journal a run belonged to.

**Fix.** The cell gives an epoch of each run with its names, and the biller keeps it in `run_hosts`. A run that landed in an older epoch, which the journal never had, is no sign of a copy. Retries still wait for such a journal, so the findings have one field for each question.

Two other ways were considered and not built. Comparing the run's first billed window with the journal's start fails when the disk is replaced within a window. Deciding at the confirmation needs the old disk back, and could forget a real copy that has returned.

**Cost.** A column in a table, and a field in `/v1/names`, the bills and the findings, all of which only this release has. A forgotten journal with a newer epoch still counts as a copy.

**Test.** `TestAReplacedDiskKeepsItsEpochThoughTheSurvivorForgotTheOldOne`.
