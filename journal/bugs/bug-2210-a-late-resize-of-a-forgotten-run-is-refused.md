# Bug 2210: a late resize of a forgotten run is refused

**Found by.** A model that read the manual's limits as faults.

**Showed.** One tracker assumed a sandbox's end, and the next was given a resize from before its last renew. The resize was refused, and the old size billed.

**Cause.** The rest of [bug 743](bug-743-a-late-resize-of-an-abandoned-run.md): the journal no longer lists the run.

**Fix.** None. A history with the run's take and that resize mends the bill.

**Cost.** None.

**Tests.** `TestBug2210…` in `host` is expected to fail.

**How it ended.** The refusal stays, and names its remedy. `TestBug2210…` in `host` checks that the remedy mends the bill.

**Area.** trackers
