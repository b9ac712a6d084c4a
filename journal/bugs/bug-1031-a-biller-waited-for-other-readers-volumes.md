# 1031: a biller waited for other readers' volumes

**What happened.** A replica keeps two volumes' tables in memory. A biller that was catching up waited for a place like any reader of history. Beside 16 such readers, it waited 76 s of simulated time for one volume.

**The fix.** The volume that a registered biller has asked for last gets a place as soon as the reads under way end, and keeps it. Other readers share the second place.

**The test.** `TestBug1031ABillerWaitsForNoOtherReadersVolumes`, in package seglog.

That test went with the packer.

**Area.** store
