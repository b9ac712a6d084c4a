# Bug 5030: a takeover renewed an inherited size as 0

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** An untracked sandbox had inherited its size from another host. A tracker took it over, and it was billed at size 0.

**Cause.** The journal's list has 0 for a size that no event of this host gave, and every renew stated that.

**Fix.** A renew whose terms come from the list leaves out a size of 0, so the biller keeps the last. The same lets a client's sandbox run on under a new journal, which [bug 3400](bug-3400-one-name-stopped-a-hosts-billing.md) had given up.

**Cost.** None that was measured.

**Tests.** `TestBug5030…`, `TestBug3400AClientsSandboxRunsOnUnderANewJournal`.
