# Bug 2371: a journal on a full copy-on-write disk did not open

**Found by** a model that tested from outside.

**Showed.** On a full btrfs, the agent and `host adopt` exited 1 until room was freed. A running agent stopped the watermark, and the status blamed its link. Nothing was lost.

**Cause.** The journal takes it that an overwrite needs no room.

**First fix.** A host that cannot write its mark now reports `host_disk`, with the error. `TestP8AHostSaysThatItsDiskHasNoRoomForItsMark` checks that.

**Fix.** On such a file system the directory has a reserve of 4 MiB, which is deleted when an overwrite fails. No file may grow until it is back, or appends would take that room. The journal then sees an ordinary full disk, and knows nothing of the reserve.

**Tried.** On a btrfs of 300 MB that `dd` had filled, the agent opened, landed its backlog and kept the watermark within a second. It took events again once a file was deleted. Without the fix it exited 1. ZFS and bcachefs were not tried.

**Left.** Another writer can take the freed room, and so can a snapshot that keeps the old blocks. The host then reports `host_disk`, as before.

**Test.** `TestBug2371AJournalOpensAndRaisesItsBoundOnAFullCopyOnWriteDisk`.
