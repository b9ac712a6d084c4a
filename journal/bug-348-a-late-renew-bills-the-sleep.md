# Bug 348: an old host's late renew can still bill the sleep (open)

**Shows.** `a 0 claim; b 2 adopt; b 3 claim; a 5 renew; b 7 renew; b 8 hibernate; a 20 reap` is billed 20 s for 8. `a 0 claim; b 2 adopt; b 3.5 hibernate; a 5 renew; a 20 reap` is billed 5 s for 3.5.

**Found by** a tester, a model, in the fix of bug 330.

**Cause.** `outlasts` looks at the adopt's own stay, and not at the one that its host went on with by claiming again. And the time up to a renew counts as proven, even if the sandbox slept by then.

**Why it is open.** No fix was tried. The first case needs `claimedOn` in the rules, the naive biller and the audit's.

**Tests.** `TestP9ALateRenewBillsNoSleepAfterTheNewHostRepeatedItsClaim` and `TestP9ALateRenewBillsNoSleepThatBeganBeforeIt`, which are expected to fail.
