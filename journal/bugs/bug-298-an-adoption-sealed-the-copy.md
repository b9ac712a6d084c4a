# Bug 298: adopting an original sealed the copy that ran in its place

**Showed.** A host ran on a restored journal, and the original was adopted in a recovery. The copy sealed itself, and its sandbox could not be reaped.

**Found by** a tester, a model.

**Cause.** An adopter fences its epoch, and every journal that was welcomed to a fenced epoch sealed.

**Fix.** The fence says if it is that of the owner's adoption, and a copy does not seal for that.

**What failed.** Having a copy ignore every fence broke `TestP6ACopyCannotRetireItsOriginal`: an operator who retires the host does mean the copy.

**Cost.** An optional field in the notice, and one in the standing.

**Test.** `TestP6AdoptingAnOriginalLeavesItsRunningCopyAlone` fails without the fix. The tester's script passes.
