# Bug 433: on a disk with no free inode, a backlog never landed

**Showed.** Another program used up a host's inodes. A backlog that had to be shifted or moved up to a grant landed 0 of 50 events, and the cell called the journal `damaged`. An agent that had been stopped could not make its socket, and exited at every start.

**Found by** a tester, who was trying bug 21 on other inputs.

**Cause.** A rewrite first closes the open segment, which takes a new file. The journal's reserves gave back pages, and never an inode.

**Fix.** A journal's directory has 16 empty files. A new segment ([bug 446](bug-446-restarts-used-up-the-inodes.md)) or the socket that gets `ENOSPC` takes the place of one (`disk/inodes.go`).

**Cost.** 16 inodes for each journal.

**Limit.** Only a start makes them again. If the disk stays without inodes and another program takes each one that is freed, they run out, and the stall is as before. Nothing is lost, and freeing an inode ends it.

**Test.** `TestP8ABacklogLandsFromADiskWithNoFreeInode` fails without the fix. The tester's script passes in its four forms, two of which stop the agent. The socket has no test in the project, since that needs a mount.
