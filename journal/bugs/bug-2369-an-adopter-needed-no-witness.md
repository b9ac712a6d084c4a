# Bug 2369: an adopter opened a journal that had lost its witnesses

**Found by** a model that tested from outside.

**Showed.** A container's volume was rolled back, and its agent rightly refused to start. `host adopt` then exited 0, and 100 of 101 events were lost with no mark.

**Cause.** Only the agent applied the rule of [bug 2352](bug-2352-a-container-had-no-witness.md).

**Fix.** The mark says whether the agent uses the default places. If so, `host adopt`, `journal seal` and the rescuer refuse a journal whose witnesses have gone within one boot.

**What is left.** After a reboot, on another machine, or for a user who is neither root nor the journal's owner, no witness is expected.

**Cost.** An optional field in the mark.

**Test.** `TestP1AnAdopterIsRefusedIfTheAgentsDefaultWitnessesAreGone`.
