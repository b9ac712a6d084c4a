# Bug 111: fresh seeds with the biller failed

**How it showed.** 16 of 4,600 fresh seeds of `TestP7AndP9` and `TestP10Bills` failed, as did 15910078 and 15910081. Found by the review of release 0.2.0.

**Cause.** Most misdated a right time around a pause, which is [bug 11](bug-011-a-right-time-was-shifted.md). The checker had faults too: it compared bills only up to the last whole window though some tenants had closed further, left the stories' tenants out of the biller's record, and took a corrected time for the first that a story's event had.

**Fix.** Both are mended. Every seed that the review names passes. That proves little, as a change of protocol changes what a seed does, so fresh seeds were run as well. They found bugs 132, 133, 141, 150, 151, 153, 171, 172 and 173.

**Tests.** The simulation's `TestP9`, `TestP7AndP9` and `TestP10Bills`, and the tests of those bugs.

**Still failing.** About one fresh seed in 1,500 fails. Those that were looked at last: a dated retry is saved twice after damage or a copy under a wrong clock; a restart on a full disk chooses a lost boot's shift again after part of it has landed; the biller's names take in held tenants' events from an earlier life; and an epoch is left holding the watermark after damage to `state` and a recovery.
