# A standby once did not take over

`TestAStandbyGoesOnWhenItsBillerIsKilledOrFrozen` failed once, in a run of the whole suite on a saturated machine. A window closed after 10.7 s, which is as long as its biller was down. Every promise was kept.

The cause is not known, and the run's logs are gone. Thirty further runs passed. A standby judges the leader silent only while the database answers steadily, so a slow database is one suspect. Another is a frozen biller that holds a lock which `EndFrozenCommit` does not look for.
