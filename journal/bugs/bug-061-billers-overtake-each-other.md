# Two billers overtook each other for ever

**How it showed.** After some checkpoints, and with a few seconds of backlog, neither closed another window.

**Found by.** The review of release 0.2.0.

**Cause.** Every commit makes the other biller reload. Each found a merge due, and wrote its pages before the other had read as far as a window.

**Fix and cost.** A biller that has been overtaken takes over at once only with a window or a part, which is progress for both. Until then it merges and sweeps nothing, and its pages wait for 5 s. That doubles for as long as taking over leads to nothing, so it outgrows any backlog. There is no lease, so a standby still closes a window without waiting for one to end.

**Tests.** `TestTwoBillersCloseAWindowBehindABacklog`, whose backlog is far longer than its first wait.
