# Bug 4060: a retry of a lost billed event was not listed

**Area.** agent, store

**Showed.** Seed 6120 of the simulation's `TestP1ToP8`, at b3dc745d with numbered blocks on. A recovery had no bills. An operator said which events of an epoch had been billed, so its journal left them out, and the epoch was declared lost. Another copy of the journal then landed a daemon's retry of one.

**Cause.** The repeat is the limit of [bug 324](bug-324-retry-of-a-billed-event-that-a-recovery-lacks.md): the cell never gets the first try's id. The manual said that the bill lists every such meter. But the biller lists only an event that is moved out of a closed window. This retry gave a wrong clock's time, so it was billed where it landed. Another rule happened to mark it. A retry that gives no time was billed twice in silence.

**Fix.** The welcome says when the cell has stopped waiting for events that another journal of the host may have had billed. For `--max-late` after those windows, the journal marks `guessed` each event with an id that it stamped or corrected. The checker now takes that mark for a listing, under its other conditions.

**What remains.** The retry is still billed again, and listed. In this seed one journal had the id, but only a new kind of event could carry it to the others, and a destroyed journal has none to give. With no bills, an image that shares the lost epoch is not marked.

**Cost.** After a recovery that lost a host's journal, that host's new events with an id and no time are marked for a day. With no bills, an older declared loss of the host has the same effect.

**Tests.** `TestBug4060AStampedRetryOfABilledEventThatARecoveryLacksIsMarked`.
