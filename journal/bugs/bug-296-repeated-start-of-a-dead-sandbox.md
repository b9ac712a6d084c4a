# Bug 296: a repeated start listed a dead sandbox at its claim's time

**Showed.** A sandbox was claimed, renewed at 10 s, and died with its host's disk. Its start was given again to the new journal, and the next tracker reaped it at the claim's time. It was billed as 0.

**Found by** a tester, as what the fix of bug 249 had left.

**Cause.** That fix kept only a sandbox's last recalled stop. A duplicate listed the sandbox as it was then, whatever else had been recalled since.

**Fix.** The journal also keeps the time of its last recalled event, and its last size and lease. A duplicate lists it as those left it.

**Cost.** Up to four more stored entries for each recalled sandbox. The files' format is the same.

**Test.** `TestP9ADuplicateListsItsSandboxAsTheLastRecalledEventLeftIt`.
