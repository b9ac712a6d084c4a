# Bug 379: one dropped sandbox that died blocked `host retire` and every release of a grant

**Showed.** 20,000 sandboxes with a lease of 5 s were renewed with no values, and all but one were reaped. Long after its lease the host kept all 50 grants, and `host retire` refused.

**Found by** a tester, in the fix of [366](bug-366-retire-seals-a-host-with-unlisted-sandboxes.md).

**Cause.** The renew of a dropped sandbox made an entry with no lease, which counts as running until it stops. Before that fix the same held while the entry stayed listed.

**Fix.** The entry takes the longest lease of the set that it was in, until an event gives another. That serves only to tell whether it may be running: the list shows no lease that the sandbox never had.

**Cost.** Eight bytes an entry, and an optional field in `running`.

**What is left.** Past about 115,000 sandboxes stops are not counted. If one of those had no lease, the host keeps its grants and needs `--force` for as long as it has that list.

**Test.** `TestP8ADroppedSandboxThatRenewsWithNoValuesKeepsItsLease`, which fails without the fix. The tester's script passes.

**Area.** agent
