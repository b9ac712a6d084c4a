# Bug 13: a full event lost its true time

**How it showed.** An event with 256 labels, or of nearly 64 KiB, was corrected and then moved. 4 s was billed as 0. Found by the review of release 0.2.0.

**Cause.** Such an event has three times. The first goes in a label, because the running checksum covers it, and with no room for that the true time was dropped instead.

**Fix.** It does without the first time wherever no checksum covers it yet: at its append, and when it is carried to a new epoch. Elsewhere it is left below the floor, and if the store will not take it there, the journal takes a new epoch for it. That epoch is the cost. The limits are unchanged.

**Tests.** `TestP9AnEventWithNoRoomForItsFirstTimeIsBilledAtItsTrueTime`, `TestP9AFullEventThatIsShiftedAndMovedKeepsItsTrueTime`.
