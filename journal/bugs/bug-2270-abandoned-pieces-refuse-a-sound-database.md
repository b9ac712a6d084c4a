# Bug 2270: abandoned pieces of lines made a sound database be refused

**Found by** a model that tested this work from outside. The fix of bug 2040 caused it, and no release has it.

**Shows.** A biller died with its cell after it had staged a window's lines. `--lost-cell` closed that window with no lines. `tally` and `bills` then said that the database contradicts itself.

**Cause.** The check took any piece of a closed window for committed.

**Fix.** A piece needs a batch only if a row on its sheet, or an adjustment in its window, refers to stored lines. That does not depend on how the lines were lost, or on which release left the pieces.

**Cost.** Until a later window has lines, each check reads one sheet and that window's adjustments. The pieces still take room.

**Test.** `TestBug2270AbandonedPiecesOfAClosedWindowAreNoContradiction`. `testContradictions` wanted a piece that no row refers to refused, which was this bug. It now empties `line_batches` under a row that has lines.
