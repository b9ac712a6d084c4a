# Bug 323: a full ext4 directory had no room for the borrowed segments' names

**Showed.** A host filled 400 MiB of ext4 while cut off, and was declared lost. On its return nothing landed, and it never said that the disk was full.

**Found by** a tester. The fix of [165](bug-165-no-room-to-carry.md) had left it.

**Cause.** An empty file still needs a name, and the directory another block. The failure was taken for a copy that did not fit, so the borrowing began again.

**Fix.** The file `room` grows with the backlog, and gives up a page whenever a new epoch's name does not fit. A borrowing that fails now reports the disk's error.

**Cost.** 16 KiB, and 4 KiB for each 16 segments. A disk that an older release has filled has no such file, and needs a few pages freed.

**Test.** `TestP1ABacklogIsBorrowedThoughItsNamesTakeRoom`. With the tester's script, 8,400 of 9,219 events had landed when its 90 s ended on a busy machine, and the rest were on their way.

**Still open.** `TestP8ABacklogThatAnEarlierReleaseFilledItsDiskWithIsBorrowed` shows the disk with no such file. No fix has been tried.
