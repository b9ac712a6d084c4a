# Bug 446: restarts used up the reserve of inodes

**Showed.** A cut-off host's disk had no free inode, and its agent restarted 20 times. Its backlog of 70 events then did not land.

**Found by** a tester, who was trying the fix of [bug 433](bug-433-no-free-inode.md).

**Cause.** Any new file could take a spare inode, and each start makes a `run-*` file, which it can do without.

**Fix.** Only a segment or the socket takes one. It costs nothing.

**Test.** `TestP8ABacklogLandsFromADiskWithNoFreeInode` now restarts 20 times, and failed before the fix. The tester's script passes.
