# Bug 5122: the cutoff never resumes after an outage longer than retention

**Area.** store

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A host was away, and the cell was down for longer than `--retain`. A healthy host saved one event just before the cell returned. No window closed again.

**Cause.** The event waited for the cutoff to come within `--retain` of it. The cutoff waited for that host's bound, which was queued behind the event. The rules that break such circles served only the watermark.

**Fix.** They now serve whichever close waits for the host. Its implied bound goes first. If it has an event for that window, or its bound waits for credit, its batch lands, as long as that leaves room for the passed hosts.

**What failed.** Lifting the bound alone passes the first case, and still stalls on a batch that spans the outage.

**Test.** `TestBug5122TheCutoffResumesAfterAnOutageLongerThanRetention`.
