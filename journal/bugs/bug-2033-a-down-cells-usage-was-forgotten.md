# Bug 2033: the biller deleted the last copy of a dead cell's usage

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** Three minutes after a cell died, 500 tokens that the biller had saved vanished from `/v1/usage`, and `--lost-cell` billed none of them.

**Cause.** In a long stall, the biller dropped its checkpoint of the open window, to make one at the end of the closed windows in case a full cell was waiting for that.

**Fix.** Every close now leaves that checkpoint, so nothing is dropped; see [journal 621](../621-a-checkpoint-with-every-close.md). Only windows that an earlier release closed can still need it, and then the biller goes back only while every cell answers.

**Cost.** None beyond that of bug 2031.

**Test.** `TestBug2033NoCheckpointIsDroppedForRoomWhileACellIsDown`.
