# Bug 273: adopting a clone retired its healthy original

**Showed.** A copy of a journal saved an event while cut off, and was then adopted. Its original, which was connected, was sealed and retired. A sandbox that ran 12.3 s was billed 3.1.

**Found by** a tester.

**Cause.** An adopter's hello fenced the epoch that it named, though the store had just found that another run owns it.

**Fix.** A copy's adopter does not fence an epoch whose owner is connected. An original that is away is still fenced, since the adoption says that its host is gone.

**The second fix.** The adoption then exited 1, as the original's epoch was still in the watermark. The store no longer calls an epoch stranded if its owner is connected and can land, or has just been told to connect again, which the copy's departure brings about. The tester's script now shows exit 0.

**Test.** `TestP6AdoptingACopyLeavesItsConnectedOriginalAlone`.
