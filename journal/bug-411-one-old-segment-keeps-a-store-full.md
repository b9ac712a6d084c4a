# Bug 411: a store that release 0.2 filled with one segment stays full after the upgrade (open)

**Shows.** Replicas of release 0.2 on 40 MiB disks stalled as in [bug 383](bug-383-a-disk-smaller-than-a-segment.md), of which this is what remains. For the 30 s that they were watched after the upgrade, they stayed full, and `status` blamed the running biller. Nothing is lost.

**Found by** a model, as a suspicion, which another model confirmed with release 0.2's binary.

**Cause.** The new release closes the large segment, but drops only whole ones. That segment ends with events of an unsealed window, whose other events wait on a host because the store is full.

**Why it is open.** No fix was tried: it was found after the release's code was frozen. More room ends the stall.

**Test.** `TestAStoreThatOneOldSegmentHasFilledFreesIt`, an expected failure. It makes the segment on a large disk, which it then shrinks. With a small disk from the start, the same events landed.
