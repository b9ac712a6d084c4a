# Damage on the only survivor blocks reads

**How it shows.** The survivor has a damaged entry. No peer can repair it, so reads and the copy to the other replicas stop there. Dropping it by retention records no loss.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**What is fixed.** Damage after the state that the survivor has applied ends the log there, and hosts send the rest again: `TestP1ARecoveryEndsTheLogBeforeDamageThatNoCheckpointCovers`.

**What is open.** Before that, the checkpoint says that the entry's events have landed, so no host sends them. A replica has no older checkpoint, and the ledger cannot be run backwards. Replaying from the first entry would work only until retention first drops a segment, and would give up all that hosts no longer keep, so it was not built. The archive has its own copy of the log, and is the way out.

**Test.** `TestASurvivorWithDamageBeforeItsCheckpoint` shows it.
