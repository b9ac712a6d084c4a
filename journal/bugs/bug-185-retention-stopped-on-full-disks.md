# Retention's clock stopped when every disk was full

**How it showed.** Entries that had since passed `--retain` were never dropped.

**Found by.** The review of release 0.2.0, by a model, as a suspicion.

**Cause.** Age was judged by the clock in the last entry, and no entry could be written.

**Fix and cost.** While its writes fail, a replica adds the time since its last entry, by the boot clock. That frees only what is sealed and that every registered reader had passed. A cell that restarted with every disk full still freed nothing, which is [bug 234](bug-234-a-full-cell-restarted.md). The reserve keeps a cell from getting there unless other files fill the disks.

**Tests.** `TestRetentionGoesByTheReplicasClockOnlyWhileItsDiskIsFull` and `TestEntriesAgeWhileFullDisksKeepNewOnesOut`. Both fail without the fix.
