# Bug 411: a store that release 0.2 filled with one segment stayed full after the upgrade

**Showed.** Replicas of release 0.2 on 40 MiB disks stalled as in [bug 383](bug-383-a-disk-smaller-than-a-segment.md), of which this was what remained. For the 30 s that they were watched after the upgrade, they stayed full, and `status` blamed the running biller. Nothing was lost.

**Found by** a model, as a suspicion, which another model confirmed with release 0.2's binary.

**Cause.** The new release closed the large segment, but dropped only whole ones. That segment ended with events of an unsealed window, whose other events waited on a host because the store was full. A disk that shrinks, or a lower `--max-bytes`, could do the same.

**Fix.** Once space is short, the log can begin inside a segment that is over an eighth of it. The manifest says how many entries are skipped, and a hole is punched in their place, so no record moves and no room is needed. That works on the open segment too, and with no free byte. The anchor is advanced to the same entry.

**Rejected.** Copying the segment's end to a new file. The disk had 1.1 MiB free, and one entry can be larger.

**Cost.** The manifest has a new form of segment, which only a replica that was that short of space writes. A file system with no holes frees nothing until the whole segment goes: the replica logs that, and still needs more room. It then also counts too few bytes against `--max-bytes`, by at most that segment.

**Tests.** `TestAStoreThatOneOldSegmentHasFilledFreesIt` failed before the fix, and now also has a disk with no room at all. `trim_test.go` in `internal/store/seglog` has a crash at every step, a lost index and a real file. The tester's script, with release 0.2's binary, drains in 4 s.
