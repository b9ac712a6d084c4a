# Bug 2341: one bad row after a restart stalled a webhook

**Found by** a model that tested delivery on real processes.

**Showed.** One tenant was active. The first row after a restart of `deliver` drew a 500. That row was not listed, and no later row or marker was sent. Release 0.4.0 does the same.

**Cause.** A 500 is blamed on a row only once the endpoint takes another. To keep each tenant's order, that must be a repeat or another tenant's row. The row to repeat was kept only in memory.

**Fix.** The state keeps one row that the URL has taken. Starting over forgets it, since the bills may no longer have it. Bug 2342 is what remains.

**Cost.** One write to the state a minute, and a new table.

**Test.** `TestABadRowIsSetAsideThoughItIsTheFirstAfterARestart`.
