# Bug 2425: a host refuses appends while it leaves a jam (open)

**Found by** a model that tested the fix of bug 2421 from outside. That fix caused it.

**Showed.** A host with a backlog of 200 MB answered 503 for about 20 s. If the cell went away meanwhile, the refusals lasted until it was back, also across restarts. Appends are promised to go on without the cell.

**Cause.** [The epoch that ends a jam](../651-ending-a-jam.md) moves every unlanded event. So the journal confirms nothing between asking for that epoch and beginning it.

**Why it is open.** Saving meanwhile was the first design, and moved events that had been promised their times. Without the new epoch, the whole cell stalls until an operator adds room, which was judged worse than one host's refusals. Withdrawing the request has not been tried.

**Test.** `TestBug2421AHostPromisesNothingWhileItLeavesAJam` expects the refusal as a known bug.
