# A survivor that was copying the log was refused

**How it showed.** The only disk left was taking packed segments from a peer. No command brought the cell back, so saved events could never land.

**Found by** the review of release 0.2.0, by a model.

**Cause.** A copy begins by saving the peer's checkpoint over the replica's own. That says that events have landed which the log lacks, so no recovery can start from it.

**Fix.** The replica keeps its own checkpoint as `fallback.*` until the log has caught up, and a recovery starts from that, or from the empty state if it had none. Hellos say how much a recovery could keep, so that the best survivor is still named.

**Cost.** The space of a checkpoint during a copy. A disk with no room for it goes without. A replica that was behind the leader's log recovers as of its old checkpoint, and hosts may no longer have all that followed.

**The simulation** (part of bug 110) spared the other replicas when the survivor was copying, or ended the seed as a pass. It now requires the recovery.

**Tests.** `TestP1ASurvivorThatWasCopyingRecoversFromWhatItHadBefore` and `TestTheFallbackGoesOnceTheCopyHasEnded`. The first replaces `TestRecoveryRefusesAReplicaThatIsStillCopying`, which required the refusal.
