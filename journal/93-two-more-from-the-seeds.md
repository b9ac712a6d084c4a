# Two late faults of replicas

Changing the beat changed what every seed does, and 200,000 new ones found two old faults.

**An acknowledgement with no entry** (seed 7,034,969). A write appended its entries, and its sync found no room for the manifest.
Meanwhile the next entries were [appended early](05-mass-return.md). The write was repeated whole, and appending an entry again cuts off
all that follows it. The next write believed its entries were there, and only synced. In that seed a later append failed, and the
replica stopped. Without one it would have acknowledged entries that it did not have. A repeat now only syncs, and each write checks
that the log reaches its last entry. It takes a full disk at a change of term or segment, under heavy writing.

**A checkpoint that never helped** (seed 7,172,705). A replica had damage that no peer retained, so it took a peer's checkpoint. Its log
reached the peer's and was kept, but ended before the checkpoint, so it read from its own start, met the damage and asked again. It now starts where
the peer's log does.

**Open** (seed 7,223,117). A replica cannot repair an expired entry that its peers have dropped, and keeps it with the rest of its segment. No event
that retention owes is lost, but the replica should call the entry expired. That takes a log that can start inside a segment.

## Also

- The audit found `held_by` ending at a host that was healthy for a moment, before one that kept a recovered cell from serving.
- It also found a retired journal that was killed before it had marked its last events as landed, and so had to ask after a recovery.
- The journal's record header changed for [corrected stamps](90-stamps-that-a-copy-corrected.md), and its frozen files were written again under
  version 1. No release had that version yet. After the first, such a change takes a new one.
- A review found the simulation excusing every destroyed disk of a host that was ever imaged. Eight of 5,000 seeds then lose an event that a recovery
  forgot and an image replaced. No copy of it is left to tell of it, so it joined [what is not promised](../docs/reference/limits.md).
  The excuse is still wider than those cases.
