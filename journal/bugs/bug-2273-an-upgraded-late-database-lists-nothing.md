# Bug 2273: bugs 2038 and 2039 remained in a database that release 0.4.0 began

**Found by** a model that tested this work from outside.

**Shows.** Release 0.4.0 began a database with `--from` after retention. After the upgrade, a woken sandbox's GPUs and a long lease were neither charged nor listed.

**Cause.** Only a new database got `SetsDropped` and the entry `DroppedLeases`.

**Fix.** The upgrade to format 6 gives both to its checkpoints, and the next window records the entry. A range finds that entry in whichever window it is.

**Cost.** The cells' first level was not kept. If release 0.4.0 began the database at level 1 and a cell has risen since, sandboxes are listed needlessly.

**Test.** `TestBug2273ADatabaseThatAnEarlierReleaseBeganAfterRetentionGetsItsDoubts`.
