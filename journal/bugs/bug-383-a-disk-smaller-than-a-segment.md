# Bug 383: a disk smaller than a segment never freed anything

**Showed.** Replicas on 40 MiB disks, with no `--max-bytes`, stalled for good as full, with the whole log in one open segment.

**Found by** a tester, a model.

**Cause.** The reserve went by the disk, and the size of a segment only by `--max-bytes`. Only closed segments are dropped.

**Fix and cost.** A segment is at most a sixteenth of what the log may take, which is its size plus the free space, or `--max-bytes`. That follows each reading of the free space, so a replica that starts on a crowded disk does not keep tiny segments afterwards. With under about 4 GiB, segments of backlog close more often than before.

**Tests.** `TestADiskSmallerThanASegmentFreesItsOldEntries` fails without the fix, and the tester's script passes.
