# Bug 202: a new epoch after a recovery moved held events

**Showed.** In `audit run recover-absent`, four retries were acknowledged with their own times and landed at the recovery's watermark.

**Found by** the author of the fix for bug 201.

**Cause.** The epoch that [bug 23](bug-023-copies-reuse-a-seq.md) begins keeps the times of the events that its plan lists. It moved those saved after the plan, and ended older holds.

**Fix.** The journal asks for that epoch only once its floor has reached the recovery's watermark.

**Cost.** Its newer events wait for its holds, and for the 3 s after a start.

**Test.** `TestP5ANewEpochForTheSeqsSakeMovesNoHeldEvent`.
