# A cell that restarted with every disk full freed nothing

**How it showed.** No segment was dropped, however old, so the cell never wrote again. Restarting with a lower `--retain` did not help.

**Found by** the author of the fix of bug 185, a model.

**Cause.** A replica dropped segments only once it had caught up since its start, as a committed entry that it has yet to apply may register a reader. Catching up needs a new leader's first entry, which did not fit.

**Fix and cost.** An elected leader's log has every committed entry. So one that cannot write reads those that it has not applied, and keeps what any reader in them would pin. Full followers already drop what the leader has. Entries age from the restart, and the time for which the replica was down does not count. The leader reads that end of its log once a second while a reader in it pins what could otherwise go.

**Tests.** `TestACellThatRestartsWithEveryDiskFullFreesWhatNoEntryPins` and `TestARestartedReplicaAgesItsEntriesAndSeesTheReadersInThoseItHasNotApplied`. Both fail without the fix.
