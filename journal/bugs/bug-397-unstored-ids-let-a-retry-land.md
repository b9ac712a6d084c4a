# Bug 397: a full disk that could not store the ids that it read let a saved retry land twice

**Showed.** One journal landed 120,000 events and then a meter. Another journal of the host, cut off, saved its retry and filled its disk. On its return the meter landed again.

**Found by** a tester, beside the fixes of [259](bug-259-unstored-ids-were-never-read-again.md) and [375](bug-375-no-room-for-recalled-ids.md).

**Cause.** After its first failed write, a reading kept no further id, even in memory. The walk for repeats looks among those ids whenever the first try has no hash or the journal has forgotten its own id, so it missed them. The journal then counted as compared.

**Fix.** Those ids stay in memory until the reading ends. One that the journal's own ids have already answered for is not kept.

**Cost.** While the disk refuses the files, a reading takes about 35 to 45 bytes of memory for each such id, by the sizes of the table's entries and slots. Only the length of the reading bounds that. A walk of the journal for each 50,000 ids would bound it, and was not tried: events that are alike have consecutive keys, which would have to carry from one walk to the next.

**Test.** `TestP1ARepeatIsFoundAfterTheDiskHasRefusedOtherIDs`, whose two cases fail without the fix. The tester's script bills the meter once.
