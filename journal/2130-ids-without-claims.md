# One id, one amount, without claims

**Problem.** Databases that share their ids must close each window in the same way. Nine bugs, 5000 to 5005, 5120, 5121 and 5124, came from guessing which record in a cell was whose, and from a list of changes that could only grow.

| Option | Result |
| --- | --- |
| A biller claims each window in every cell before it commits, and cells refuse a claim that disagrees | It holds by construction. It puts a Raft commit in each close, and has not been modelled across cells. Not built yet. |
| Every database has ids of its own | Copies carry their ids, and existing twins must keep theirs. |
| Keep the records, and replace each guess by evidence or a refusal | Chosen. It adds nothing to a close. |

| Question | Evidence |
| --- | --- |
| Which database does a new one replace or follow? | Its cells and `--from`, or else `--id-prefix`. |
| Can a twin be reading while the setting changes? | It reads only within 8 s of a reply, and counts as running for 10 s. |
| Which of two changes holds? | The one of the higher round. |
| Is this the original? | The pin has its home, and the cell has the home's position until an operator removes it. |
| Did a recovery lose a cut that matters? | The survivor's cutoff, and the bills' last window with late events. |

**What claims would still add.** A change is checked and then told, in two steps. A twin that starts between them closes the old way, and exits only afterwards. The 8 s also rest on clocks that run at about the same rate.

**A wrong guess.** I first meant to tell a copy from a move by the home alone. But a database that has moved, and whose old position nobody removed, can add a cell and then be restored at home. Ignoring it would close windows without that cell. So a list of cells is ignored only if the original has run since, or the copy's position is gone.
