# Bug 2366: a full disk deleted events that a recovered cell lacked

**Found by** a model that followed up the failed fix of [bug 2073](bug-2073-a-host-was-dropped-while-copying.md).

**Showed.** A cell was recovered without events that a journal had seen land. The journal's disk was full. It deleted their segments to make room for its new epoch, or for appends while it waited. Those were the last copies, and up to six epochs stalled as `damaged`.

**Cause.** A segment could make way once it had been seen to land. The journal lowered that position only when it shipped under the same epoch again, and never for an earlier epoch.

**Fix.** Before it writes anything, each welcome tells the journal which events the cell is not known to have. Their segments stay, and so do those that a requested epoch is to carry. A restart keeps every segment if the journal has reached a recovered cell and has yet to ship there.

**Cost.** Appends get `journal_full` until those events have landed again. A journal that has not heard of the recovery still deletes landed segments when it needs room.

**Test.** `TestP1AFullDiskKeepsWhatARecoveredCellLacks`, on the simulated disk.
