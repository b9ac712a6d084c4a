# Bug 2421: ending a jam moved granted and held events

**Found by** a model that tested the fix of bug 2077 from outside. That fix caused it.

**Showed.** Claims that a host saved under a grant, behind its moved backlog, landed up to 13 s late. So did a held event at the end of a long backlog, by 41 s. Totals were right, by adjustments.

**Cause.** [Ending a jam](../651-ending-a-jam.md) moved every unlanded event that was before its time.

**Fix.** The journal remembers the last event that had a grant or a hold. A host ends a jam only once that event has landed, and while no hold is live. A plain host also stays if it has confirmed an unlanded event under a checked clock, since a new epoch would change that event's epoch and seq. What it saves while it waits for the new epoch is the subject of bug 2425.

**Not chosen.** A flag in each record would outlast a restart, but no earlier release wrote one. So after a restart, every saved event counts if the journal has a grant or has ever had a hold. Dropping events from the middle of the store's log has not been tried.

**Cost.** Availability. Such a jam stalls the whole cell as `store_full` until an operator adds room, as it did in release 0.4.0. That is the rest of bug 2077.

**Tests.** `TestBug2421AJamMovesNoEventThatWasPromisedItsTime` and `TestBug2425AHostSavesAndKeepsItsPromisesWhileItLeavesAJam`.
