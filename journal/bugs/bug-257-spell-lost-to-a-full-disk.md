# Bug 257: a full disk lost a spell, and its stamps were not shifted

**Showed.** A duration was billed 1.4 s short in seed 3123 of `TestP9`, and 6.9 s short in seed 53000139 of `TestP10`. A stamp could be off by as much as its clock was.

**Found by** fresh seeds of the simulation.

**Cause.** The segment had room for an event with an unchecked stamp, and the disk had none for the file of spells. `spells.of` let the append go on, and tried again at the next. The agent died first. The next process made a new spell for the same clock, and shifted only that one's events.

**Fix.** No commit is written, and no hold is given, before the spells that it may name are durable. So that this refuses nothing in the ordinary case, the file `spare` keeps room: when `spells` cannot be replaced, its content overwrites one half of that. A number in the content says which is newest.

**Cost.** 8 KiB or more for each journal. After about ten steps of an unchecked clock on a disk that stays full, appends get `journal_full`. So do they after one step, on a full file system that needs room to overwrite.

**Tests.** `TestP9AStampOfASpellThatAFullDiskCouldNotRecordIsShifted` and `TestP9AFullDiskSavesNoStampThatItCannotShift`. One more file changes what each seed's power cut keeps, so the two seeds above no longer replay the same story. It also showed three tests that passed only because their seed kept an unsynced write. Each failed without this change too, under a power cut that keeps nothing, and now says what it needs kept.
