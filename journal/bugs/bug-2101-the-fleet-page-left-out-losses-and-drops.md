# Bug 2101: the fleet page left out losses and drops

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** A tenant's figures had no word of a declared loss. After ten windows, the loss was nowhere on the page. A drop was missing until its window was billed.

**Cause.** Only the table of windows named either, and it took drops only from the database.

**Fix.** A tenant's notes give the losses, drops and unresolved adjustments of `/v1/usage`. The part on billing names each lost cell, and the five latest losses that the cells retain. The biller asks each cell for the drops of its unbilled windows, so `/v1/fleet` and `/v1/usage` have those too. A cell that stops answering keeps its last losses and drops.

**Cost.** While anyone reads the page or live usage, a cell that has dropped hosts lists up to 1,000 unbilled windows twice a second. A drop beyond those shows once billing comes nearer.

**Test.** `TestATenantsFiguresAreExactAndSayWhatTheyMayLack` and `TestTheFleetPageNamesALostCell`.
