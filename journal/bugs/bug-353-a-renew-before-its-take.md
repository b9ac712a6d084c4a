# Bug 353: renews that overtook a take hid it from a slow clock's times

**Showed.** Two hosts' wall clocks were 600 s slow. Four renews that were dated 8 s or 90 s ahead of those clocks were placed 510 to 592 s early, before the claim or wake that they followed. With a reap in their place, the whole run was billed as nothing.

**Found by** the promise check, in its run of clock faults with seed 41300, after the fixes of bugs 291 and 334. A tester repeated it with reaps.

**Cause.** In three of the four, the take had been saved after its first renews, as one is that waits for a grant. The list counted it as the second of two takes, the first at no time, and kept the earlier. So no time was ever before it. In the fourth the list had the sandbox as stopped, and had seen one renew since.

**Fix.** A sandbox's turn has the first renew that no take accounts for, `Turn.Stray`. That stands for the start of the run, and after it any kind of event is expected. The file of sandboxes had the field already.

**Limits.** Two kinds of time are still taken for true, since a late event is the only reading that makes the sandbox's history whole. One is a take that is dated before the renews of a sandbox with no other event. The other is a hibernate of a sandbox whose times say that it has stopped, and that has had no renew since. A renew or reap of such a one was [bug 413](bug-413-a-renew-before-a-stopped-run.md). A list that has forgotten sandboxes takes no renew for a start.

**Tests.** `TestP9RenewsThatOvertakeATakeDoNotHideIt`. `TestP9ALateEventIsNotMovedByARenewThatCanHaveOvertakenIt` guards the other side.
