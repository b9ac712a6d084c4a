# One stale replica silenced the alerts for a dead biller

**How it showed.** A replica that was cut off from its peers, and still scraped, said that the biller was not behind. No alert fired.

**Found by** the review of release 0.2.0, by a model.

**Cause.** The rules took the lowest of the replicas' values, since only the leader knew `closed_through`. `PlimsollCellUnread` and `PlimsollTooFewVoters` also let any replica speak for the cell.

**Fix and cost.** These five rules leave out replicas that do not lead, and take the worst of the rest. A scrape that finds no leader begins their wait again; `PlimsollCellNotServing` and `PlimsollFrequentElections` cover a cell in which that goes on.

**Tests.** `TestADeadBillerRaisesItsAlertsThoughOneReplicaIsStale`, on real replicas' metrics, and a stale replica for each rule in the alerts' tests.
