# Bug 2353: a restored journal retired with sandboxes running

**Open.** Found by a model that tested release 0.4.0 from outside.

**Showed.** A sandbox was claimed after a backup. The restored journal listed none, `host retire` exited 0, and the rest of the lease was billed. A forced exit reaped nothing.

**Cause.** Reading the cell's log updated only the sandboxes that the journal already listed, since any other may be on another machine.

**What failed.** A copy listed every untracked sandbox that the log left running. But a clone then reaped the sandboxes of its running original at a forced exit, so 17 s were billed as 5, and it refused to retire. A copy also listed a sandbox whose stop was dated just before a renew. That change was undone. A fix must know that the original has stopped, and must go by journal order.

**Test.** `TestP9ARestoredJournalListsWhatItsOriginalWentOnToClaim`.
