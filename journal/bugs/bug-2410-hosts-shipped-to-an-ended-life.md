# Bug 2410: hosts shipped to replicas that a recovery had replaced

**Found by.** It was left open by the fixes of bugs 126, 199 and 252.

**Showed.** Old replicas that returned, and could not reach the new ones, elected a leader and took events that were never billed.

**Cause.** Hosts did not compare lives.

**Fix.** Once a recovery is confirmed, its leader lists the lives that it came from in every answer. A journal saves that list, and ships nothing to those lives. Ordering lives by their clocks was rejected, since a slow clock would shut hosts out of the true cell. A host that never hears of the confirmation cannot know, and the list lacks a recovery that was given up.

**Cost.** An optional field in the ship protocol and in the journal's state. A recovered cell sends 8 more bytes in each answer for each earlier life.

**Test.** `TestBug2410AHostShipsNothingToALifeThatAConfirmedRecoveryHasEnded`.
