# Bug 348: an old host's late renew still billed the sleep

**Showed.** `a 0 claim; b 2 adopt; b 3 claim; a 5 renew; b 7 renew; b 8 hibernate; a 20 reap` was billed 20 s for 8. `a 0 claim; b 2 adopt; b 3.5 hibernate; a 5 renew; a 20 reap` was billed 5 s for 3.5.

**Found by** a tester, a model, in the fix of bug 330.

**Cause.** `outlasts` looked at the adopt's own stay, and not at the one that its host went on with by claiming again. And the time up to a renew counted as proven, even if the sandbox slept by then.

**Fix.** Rule 8 judges an adopt by the stay that its host went on with by *repeating* its claim, and such a stay also deposes the old one after a hibernate. If it hibernates, the old host's event before its last covers no further than that hibernate, unless it is itself a second or more later. As after a host's own stop, one renew shows nothing, and two do.

**Ruled out.** `claimedOn` also follows a claim that begins a new life. A host that had never cleared up an aborted move would then take the old host's time away by using the name again.

**Cost.** A move that is aborted by a renew alone, while the new host hibernates its copy, is uncharged from that hibernate unless the old host renews twice more. Two of `billingtest.Cases` had pinned the overcharge, and now have what ran. The rules of 0.2 are unchanged, so the upgrade posts the difference.

**Tests.** `TestP9ALateRenewBillsNoSleepAfterTheNewHostRepeatedItsClaim`, `TestP9ALateRenewBillsNoSleepThatBeganBeforeIt`, and the cases under "However late it is".
