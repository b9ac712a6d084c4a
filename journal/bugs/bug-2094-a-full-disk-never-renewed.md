# Bug 2094: a full disk could not renew its certificate, so it never shipped

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A joined host was cut off until its certificate had expired and its journal had filled the disk. None of its 234,366 events landed. A disk with no free inode did the same.

**Cause.** A renewal that could not be written was thrown away, and only shipping makes room.

**Fix.** The process uses such a renewal from memory, and writes the next one if it can. After a restart the old certificate is enough to renew again. Reserving room was rejected, since it does not cover inodes or a read-only disk.

**Cost.** None.

**Test.** `TestBug2094ARenewalThatCannotBeWrittenIsUsedAllTheSame`.
