# Bug 2353: a restored journal retired with sandboxes running

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A sandbox was claimed after a backup. The restored journal listed none, `host retire` exited 0, and the rest of the lease was billed. A forced exit reaped nothing.

**Cause.** Reading the cell's log updated only the sandboxes that the journal already listed, since any other may be on another machine.

**What failed.** A copy listed every untracked sandbox that the log left running. But a clone then reaped the sandboxes of its running original at a forced exit, so 17 s were billed as 5, and it refused to retire. A copy also listed a sandbox whose stop was dated just before a renew. That change was undone.

**Fix.** A copy holds such sandboxes as [unclaimed](../640-a-copy-inherits-its-originals-sandboxes.md), in their journal's order. It lists them once no other epoch of the host is in the minimum. Until then its list says `incomplete`.

**Open with `--ack landed`.** A dropped original may still be running, and a welcome does not say how an epoch left. A clone that inherited then reaped a running sandbox, so such a copy inherits nothing. `TestADisposableCopyNeverInherits` shows both sides.

**What is left.** A copy that retires while its original's epoch is still in the minimum reaps none of them, since the original may be running. That epoch then holds the watermark until it is adopted or declared lost.

**Test.** `TestP9ACopyListsItsOriginalsLaterSandboxesOnceThatHasLeft`.

**Tried.** A mark for what is left failed two tests of the shipper, because it landed again at a second forced exit.

**How it ended.** Closed as one of [the limits](../../docs/reference/limits.md#cases-that-no-evidence-decides). A copy reaps none of those sandboxes, and its exit fails with their names, whether or not it was forced. See `TestBug2353ACopysForcedExitFailsWithTheNamesOfItsOriginalsSandboxes`.
