# Bug 246: an old host's renew undid a move's new size

**Fixed.**

**Showed.** Retention dropped a claim of 512 MiB. Another host adopted the sandbox with 64 MiB, and the old one renewed once more with no terms. After `--from`, a wake with no terms was billed at 64 MiB, where all the events gave 512. Nothing was unresolved. It was first recorded as a fault of `--from`, and left open. But 64 MiB is what ran, so the bill on all the events was the wrong one.

**Found by** a tester, in 1 of 2,500 random lives.

**Cause.** Two rules took the stay that was heard last for the one that has the sandbox. Rule 3 took its terms. Rule 7 took its stop for the instance's last word, so a later wake or adopt in that cell could join the wrong instance. The model of true lives had no move that resizes and no renew that races one, and so saw neither.

**Fix.** In rule 3, a stay that has lost the sandbox is deposed by the one that took it (`speakerFor`). In rule 7, a renew within a second of an adopt is no last word (`raced`). The rules of 0.3.0 were not released, so no migration is needed, and those of 0.2 are kept as they were for the upgrade.

`--from` had a gap of its own too. If retention has dropped every earlier event of the old host, and that host aborts a resizing move with a renew alone, it takes the adopt's terms in place of its claim's. Each window that charges such a stay, or one that has its terms, is now unresolved (`doubtOldHosts`), and the sandbox keeps its steps in memory meanwhile.

**Cost.** `go test ./internal/biller/billing/naive -v -lives 200000 -depth 0`, with the fix of [bug 316](bug-316-an-aborted-move-cuts-the-old-host.md): unhurried lives that are overcharged or wrongly sized fall from 649 of 223,554 to none. Of all 400,000, overcharges fall from 1,801 to 1,580, wrong sizes from 1,354 to 780 and undercharges from 7,238 to 7,084. A stay that inherits terms looks through the takes since its source began. Speed was not measured.

**What failed.** Mending rule 3 alone left 109 lives wrong, which showed the fault in rule 7.

**Limits.** The model's racing renews are placed within a second of the adopt. With up to five seconds, rule 8 takes the renew for a sign that the move was aborted, and charges the old host until it clears up, as it did before.

**Tests.** `TestP9TheRulesChargeNoMoreThanRan`, whose lives now also have such moves, `TestP9AWakeAfterARacedMoveIsBilledAlikeWithoutTheClaim`, `TestP9EachWindowOfAnOldHostWhoseTakeWasDroppedIsUnresolved`, and seven of `billingtest.Cases`. The test that marked the bug wanted the wake listed as unresolved, and is replaced by the second of these, which wants the true size.
