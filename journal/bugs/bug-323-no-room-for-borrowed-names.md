# Bug 323: a full ext4 directory had no room for the borrowed segments' names (a limit)

**Showed.** A host filled 400 MiB of ext4 while cut off, and was declared lost. On its return nothing landed, and it never said that the disk was full.

**Found by** a tester. The fix of [165](bug-165-no-room-to-carry.md) had left it.

**Cause.** An empty file still needs a name, and the directory another block. The failure was taken for a copy that did not fit, so the borrowing began again.

**Fix.** The file `room` grows with the backlog, and gives up a page whenever a new epoch's name does not fit. A borrowing that fails now reports the disk's error.

**Cost.** 16 KiB, and 4 KiB for each 16 segments. A disk that an older release has filled has no such file, and needs a few pages freed.

**Test.** `TestP1ABacklogIsBorrowedThoughItsNamesTakeRoom`. With the tester's script, 8,400 of 9,219 events had landed when its 90 s ended on a busy machine, and the rest were on their way.

**Second fix.** For a disk with no such file, each borrowing that fails is followed by one with half as many segments, down to a sixteenth. With the tester's script, the file deleted and the disk filled again, nothing landed before this. With it, two tries failed and the events then began to land. That run had one block free, and the other none. `TestP8ABacklogIsBorrowedInFewerSegmentsIfTheirNamesDoNotFit` fails without it. Such a segment takes up to 128 MiB of memory.

**Still open.** A directory with no room even for those: `TestP8ABacklogThatAnEarlierReleaseFilledItsDiskWithIsBorrowed`. Two ways were weighed and not built. The state could list the segments in place of their names, but a start could then not tell one that has landed and gone from one that is damaged. Deleting a log of ids would free pages, and risk a double bill to end a stall.

**Tried, and taken out.** The journal gave up the page that holds its receipt, once a synced mark vouched for the same events. That is the only page of such a journal that says nothing more. The test still landed nothing, as its disk counts bytes and the receipt has 512. On ext4 it would free one block where a directory's first split takes two, and leave the next commits with no receipt.

**Release 0.4.** What remained is a limit. `TestP8ABacklogThatAnEarlierReleaseFilledItsDiskWithWaitsForAFewPages` shows that the host and the cell name the full disk, and that all lands in order once there is room.
