# Bug 2273: bugs 2038 and 2039 remain in a database that release 0.4.0 began

**Found by** a model that tested this work from outside.

**Shows.** Release 0.4.0 began a database with `--from` after retention. After the upgrade, a woken sandbox's GPUs and a long lease were neither charged nor listed.

**Cause.** Only `Closer.begin` sets `SetsDropped` and carries the entry `DroppedLeases`.

**Still open.** Loading an earlier release's `Truncated` state should do both, once. That state does not say what level its cells had when it began. It was not tried.

**Test.** `TestBug2273DroppedSizesAreUnresolvedInADatabaseThatAnEarlierReleaseBegan` expects the failure for sizes.
