# Bug 345: with `--from`, an old host's reap changed closed windows, and was not listed

**Showed.** Retention had dropped a claim, and `--from` lay between an adopt and the renew that raced it. The old host's reap had 18 s billed for 8, with nothing unresolved.

**Found by** a tester, a model, in the fix of bug 332.

**Cause.** Only the time that a slice charged from its own start was doubted. The reap proved earlier time, as an adjustment.

**Fix.** An event of such a stay's own host puts all of its charged time in doubt. The amount cannot be known, so it is listed and not changed.

**Cost.** More entries in a database that began after retention had.

**Test.** `TestP9AnOldHostsReapThatAdjustsOnlyClosedWindowsIsUnresolved` fails without the fix. Nothing else was tried.
