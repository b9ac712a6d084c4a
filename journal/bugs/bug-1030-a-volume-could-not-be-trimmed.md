# 1030: a full disk could not trim a volume

**What happened.** A volume that was written while the disk had room can be most of the log once the disk is full. If its last entries were still needed, retention could free none of it, so the replica stayed full. Segments of plain records could already be trimmed.

**The fix.** The log may begin at any chunk of its oldest volume, and the chunks before that become a hole in the file. The manifest lists what was dropped in a second row for the volume.

**The test.** `TestBug1030ATrimFreesAFullDiskOfAVolumeWhereverItIsInterrupted`, in package pack.
