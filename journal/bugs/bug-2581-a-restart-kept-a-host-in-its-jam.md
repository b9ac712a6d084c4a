# Bug 2581: a host that restarted while leaving a jam stayed in it

**Found by** a model that tested the fix of bug 2440 from outside.

**Showed.** An agent with `--grants` was killed while it waited to [leave a jam](../651-ending-a-jam.md). After its restart it moved nothing, and the small store stayed full.

**Cause.** No record says which events had a grant or a hold, so a start counted all of them if the journal had any grant. A host is given one on its return, after its whole backlog has been saved without.

**Fix.** The mark keeps the last event that may have had either. A start believes it if the mark was written after the last saved event.

**What is left.** After a crash within about a second of an append, every event still counts. That is a part of bug 2077.

**Cost.** The mark has one more optional field.

**Test.** `TestBug2581AHostThatDiesWhileLeavingItsJamLeavesItLater`, and `TestBug2581AStartKnowsWhichEventsHadAHold`.
