# Bug 2428: a new journal or database took a stray replica's cell

**Found by** a model that read [the roster's design](../111-the-roster.md). Two earlier entries held that no fix was possible.

**Showed.** `--store` had two addresses of a cell that was down, and one of another cell. A new host enrolled in the other cell for good, and a new database billed it.

**Cause.** A stray answered just like the last survivor of a list whose other replicas had been replaced.

**Fix.** A cell already kept the last eight addresses that were removed from it. It now gives those in its status and its refusals, and keeps them through a recovery. A client takes the only cell that answers if that has had at least half of the given addresses. Otherwise it sends that cell no request, and waits.

**Second fix.** The fix of bug 2441 let any removed replica account for a silent address, so one replacement in the stray's cell was enough to hide it. That rule is undone. A new client gets the same answers from such a stray as from its own cell's survivor, if it lists the removed replicas under other names. It now waits in both cases and says why, since a wrong cell is silent and for good.

**Cost.** A list is refused by name, until it is corrected, if most of it was never in the cell. So is a mostly outdated list, if the cell has forgotten those addresses or runs release 0.4.0.

**What is left.** A stray is still taken if it is one of two addresses, or is listed under another name than the one that it advertises. Its cell cannot know the client's names for its fellows then. It is also taken if another address is an empty replica, as in the list of a cell that is growing. `TestBug2428AStrayThatNothingGivesAway` expects all three as known bugs.

**Tests.** `TestBug2428AStrayIsNotTakenForTheCellWhileThatIsDown`, `TestBug2428ANewClientAsksAStrayToDoNothingWhileItsCellIsDown` and `TestANewHostEnrolsThoughTwoOfItsAddressesWereReplaced`. A real agent and biller joined the stray before the fix, and their own cell after it.

**How it ended.** A client [names its cell](../1350-a-cell-is-named.md), and the guesses above are deleted. `tally` and a new journal must give the name. The tests are `TestBug2428AStrayIsNotTakenForTheCellWhileThatIsDown`, which now has all three cases that were left, and `TestBug2428ANewHostAndBillerWaitForTheCellThatTheyName`.
