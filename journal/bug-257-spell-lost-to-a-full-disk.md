# Bug 257: a full disk loses a spell, and its stamps are not shifted (open)

**Shows.** A duration is billed 1.4 s short in seed 3123 of `TestP9`, and 6.9 s short in seed 53000139 of `TestP10`. A stamp can be off by as much as its clock was.

**Found by** fresh seeds of the simulation.

**Cause.** The segment had room for an event with an unchecked stamp, and the disk had none for the file of spells. `spells.of` lets the append go on, and tries again at the next. The agent died first. The next process made a new spell for the same clock, and shifted only that one's events.

**Why it is open.** No fix was tried. Refusing the append would trade a misdated event for one that is not saved. A sound fix keeps room for the file, or puts the clock's offset in the record, which changes a format.

**Test.** `TestP9AStampOfASpellThatAFullDiskCouldNotRecordIsShifted`. With room for the file, the event is billed rightly. The simulation has no excuse for this, so a seed can fail on it.
