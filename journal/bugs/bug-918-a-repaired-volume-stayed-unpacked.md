# Bug 918: a repaired volume stayed unpacked

A peer repairs a lost volume with plain entries, which took 2.5 to 3.6 times the space in the test. A repaired packed segment is packed again, but a volume never was, so a replica that lost many could fill its disk.

A volume that repairs have wholly replaced is now packed again, a chunk at a step. It goes before newer segments, and ends the volume that is being written: a first version waited for its turn, and did not get one. Repairs of single chunks stay as they are, and so do volumes on a shelf. `TestBug918ALostVolumeIsPackedAgainAfterItsRepair` fails without the fix.

That test went with the packer.

**Area.** store
