# Bug 2285: `--lost-cell` hung if the cell was still under `add-cell`

**Found by** a model that followed the manual on real processes. Release 0.4.0 has it too.

**Showed.** The biller waited for the destroyed cell for ever, and closed no window.

**Cause.** It required an answer from every cell under `add-cell` that was not dropped, even one that was added long ago.

**Fix.** A name that the database already has asks for nothing more.

**Test.** `TestBug2285ACellCanBeLostWhileItIsStillToBeAdded`, with and without the cell's `--store`.
