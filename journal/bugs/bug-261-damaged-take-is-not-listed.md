# Bug 261: the list lacked a sandbox whose take was damaged, and did not say so

**Showed.** An adopt was saved, the agent was killed 13 ms later, and the record was damaged before it had landed. After the restart, `GET /v1/sandboxes` had neither the sandbox nor `incomplete`. The event's loss was reported and declared as usual. A damaged stop left its sandbox listed in the same way.

**Found by** the promise check.

**Cause.** A start replays the events that follow the list's file. `history.replay` skipped a record that it could not read, and a segment that was empty, and `sandboxes.load` set `Incomplete` only for the oldest segments' deletion.

**Fix.** The replay shows its gaps, and any that is not in events carried from an earlier epoch makes the list incomplete, for good.

**The second fix.** A sandbox whose stop was damaged stayed listed, and a tracker would end it at the listed time and take back what had landed since. The list now keeps where its gaps are, says `behind`, and reads those events from the cell at the next connection (`listgap.go`).

**Cost.** The list says `incomplete` though the damaged record may have held only renews. A stop that had not landed is gone, and its loss is declared; that sandbox stays listed, as does one whose stop has left the log. Dropping all from before the gap would lose every other sandbox's end at a reboot for the sake of one record.

**Not reproduced.** A tester saw a wrong list with no `incomplete`. 1,500 seeds of damage and kills show none. With power cuts, one did at once: an emptied open segment whose receipt was lost too, with no witness. Nothing then records that the events were saved.

**Tests.** `journal/listdamage_test.go`: a take and a stop, each flipped, deleted, emptied and refused. `shipper/listgap_test.go` has the second fix and the seeds.

**Still open.** `TestP9ASandboxWhoseStopIsDamagedAndHasLeftTheLogLeavesTheList` shows the sandbox that stays listed. Neither the journal nor the cell has its stop any more, so only saving the list at every stop would close that.

**Considered, and not built.** Moving the listed time of each sandbox up to the gap would keep a tracker from filling in the renews of one that still runs. Dating a reap at the listed time at the gap instead is right if the gap held its stop, but bills a sandbox that died unseen before it for up to a lease. The journal cannot tell those two apart, and the present choice charges less.

**Release 0.4.** The harm was the tracker's reap at the listed time. A tracker now dates an assumed reap at the present, the journal leaves a tracked stop where it is, and billing places it. The sandbox is still listed until then, beside `incomplete`. `TestP9ATrackerEndsASandboxWhoseStopIsDamagedAndHasLeftTheLog` replaces the expected failure.
