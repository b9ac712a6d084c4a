# `cell vouch` took a replica that had lost its log

**How it showed.** After a reboot with both manifests gone, it could help elect a leader that lacked landed events.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** Only the witness could show that a disk was old, and a reboot removes that.

**Fix and cost.** The state records that the log has had a committed entry. A replica that then finds it empty counts as old until it has caught up, so a vouch is refused and a recovery is not. That is one more save in a disk's life.

Taking any empty log with a term for a lost one was tried first. The simulation showed founders that were wrongly called old.

**Tests.** `TestP7NobodyCanVouchForAReplicaThatHasLostItsLog`, which fails without the fix.
