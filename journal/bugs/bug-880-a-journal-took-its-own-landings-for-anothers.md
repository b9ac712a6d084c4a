# Bug 880: a journal took its own landings for another journal's

**Symptom.** A host with one journal and a right clock was dropped, and came back. Its late events then landed marked `guessed`, so the bills listed their sandboxes as unresolved. The black-box check found 169 to 771 such events in each of four runs. No amount was wrong. A host that was declared lost and returned did the same.

**Cause.** The host's last events had landed, but it had not been told, or had not synced that. The welcome that ended its epoch named those events. The next epoch's welcome did not, so the journal concluded that another journal had landed them, and might have watched a wrong clock.

**Fix.** An event of an earlier epoch is the journal's own if the cell has it under the journal's name, and it lies before the point at which the next epoch branched. That point is already in the synced state. The journal still reads those events' ids from the cell once.

**Test.** `TestBug880AJournalThatReturnsUnderANewEpochMarksNoTimeAsGuessed` fails in all three of its cases without the fix.
