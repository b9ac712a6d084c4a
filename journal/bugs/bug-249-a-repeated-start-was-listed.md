# Bug 249: a start that was given again to a replaced journal listed an ended sandbox

**Showed.** The duplicate put the sandbox on the list, though the cell had its reap. The next tracker reaped it at the claim's time, and 8 s that had been billed were refunded.

**Found by** a tester. By reading, the fix of bug 193 brought it in.

**Cause.** Any duplicate of a recalled id listed its sandbox. A recalled stop was thrown away unless the sandbox was listed already.

**Fix.** The latest recalled stop of each sandbox is kept among the recalled ids, under a key made from its name. A duplicate take or renew from before it lists nothing.

**Cost.** A lookup and one more stored entry for each recalled stop. The files' format is the same.

**Test.** `TestP9ADuplicateListsNoSandboxThatARecalledStopHasEnded`.
