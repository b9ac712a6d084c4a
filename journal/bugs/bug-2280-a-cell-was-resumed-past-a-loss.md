# Bug 2280: a cell was resumed past a loss, or past deleted events

**Found by** a model that read the fix of bug 2274. It was reproduced with a fake cell, and not on real processes.

**Shows.** A dropped cell takes a host before `--resume-cell`. That host is declared lost, or retention deletes its events. The cell is then resumed, and the windows that closed meanwhile say nothing of either.

**Cause.** The check looked only at the events that the cell still had.

**Fix.** It also refuses a loss in a closed window, as `--add-cell` does. If retention has passed the drop, it asks the cell for its hosts, which outlast the log. It refuses one that has landed events or was lost, and whose bound has reached the drop. A cell that stayed empty can still be resumed after retention.

**Cost.** A host that retired within about a window before the drop can have such a bound too. Once retention has passed the drop, its cell is refused needlessly, and needs a database of its own.

**Test.** `TestBug2280ACellIsNotResumedPastALossOrDeletedEvents`.

**Area.** biller
