# Bug 2287: an added cell's dropped host was on no bill

**Found by** a model that tested `--add-cell` on real processes.

**Showed.** Three manifests listed a drop from before the cell was added, and no bill did.

**Cause.** The fix of [bug 2256](bug-2256-an-added-cells-loss-was-on-no-bill.md) looked only for losses.

**Fix and cost.** Such a cell is refused too, and needs a database of its own. `--resume-cell` still accepts one, since its other way would charge a lease twice.

**Test.** `TestBug2287ACellWithADropInAClosedWindowCannotBeAdded`.

**Ended** with `--resume-cell`, which is gone.
