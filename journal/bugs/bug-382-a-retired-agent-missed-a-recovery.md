# Bug 382: a running agent whose journal had retired never heard of a recovery

**Showed.** A host enrolled, saved events and was retired after the archive's end. The cell was restored, and its agent went on saying `left`. Its events were never billed, and no window had a loss.

**Found by** a tester, a model.

**Cause.** A journal that had left connected only when its program asked.

**Fix and cost.** `GET /v1/status` gives the cell's life. Such a journal asks the replicas for it every 2 s, and connects as it would after a restart if a leader has another life than the one that it left. Connecting each time was not chosen, as `left` would have come and gone with every outage. It costs one small request to each replica.

**Tests.** `TestARetiredHostThatStillRunsLandsAgainWhatARecoveryForgot` fails without the fix, and the tester's script passes.
