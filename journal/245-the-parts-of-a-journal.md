# The parts of a journal

**Problem.** `Journal` had 193 methods. Holds, spells, grants and sandboxes had structs for their state, but their logic was the journal's, so any of it could read or change anything. The judge of an append's ids even embedded the journal.

Embedding those structs would have lowered the count and changed nothing. We moved a method only if it could do without the journal, and each part is given what it needs:

| Part | It knows |
| --- | --- |
| `holdTable` | Its directory, a reading of the clock, and whether the disk can be trusted |
| `witness` | Its directories, the state and the saved events |
| `spells` | Its file, and the floor when one is named |
| `shiftChooser` | The clocks and the spells; no file |
| `granting` | Its file, the epoch, the clocks and the floor |
| `sandboxes` | The history and the spells |
| `admission`, `idSource`, `keptFiles` | The ids, or the history |
| `carrying`, `compactor` | The saved events |

`history` is the saved events and how far they have landed. Three parts needed just that, which we saw only when moving them.

Each move is one commit, from `46a3c33` to `80dd017`. The simulation passes, and still catches the six planted bugs whose lines moved.

**What is left** is 134 methods, of which 69 are exported for the shipper and the producer. The others open the journal, commit, make room, change the state or join two parts.
Room is the knot: a write to the state may delete a segment, which saves the ids and the sandboxes first, and may stop the journal. A type for it would need nearly everything, so we did not make one.
Packages in place of types would have the compiler keep the parts apart, but would export the segments and records.
