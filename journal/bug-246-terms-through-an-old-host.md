# Bug 246: with `--from`, a wake takes other terms than the rules give, and is not listed

**Open.**

**Showed.** Retention dropped a claim of 512 MiB. Another host adopted the sandbox with 64 MiB, and the old one renewed once more with no terms. After `--from`, a wake with no terms was billed at 64 MiB, where all the events give 512. Nothing was unresolved.

**Found by** a tester, in 1 of 2,500 random lives.

**Cause.** A wake takes the terms of the last renew, here those of the dropped claim. Without the claim, that renew inherits the adopt's terms, so `doubtCover` finds none missing.

**Not fixed.** No fix was tried. The size that is billed is the one that ran, so the rule may be what is wrong, and changing it would change other bills.

**Test.** `TestP9AWakeThatInheritsFromADroppedClaimIsUnresolved`, marked as a known bug.
