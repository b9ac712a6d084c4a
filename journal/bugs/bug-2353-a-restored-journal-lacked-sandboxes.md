# Bug 2353: a restored journal retired with sandboxes running

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A sandbox was claimed after a backup. The restored journal listed none, `host retire` exited 0, and the rest of the lease was billed. A forced exit reaped nothing.

**Cause.** Reading the cell's log updated only the sandboxes that the journal already listed, since any other may be on another machine.

**Fix.** A copy lists every untracked sandbox that the log leaves running. Its older sandboxes may as well be on another machine, and were always listed.

**What is left.** The list lacks a sandbox whose claim lands only after the copy has its own epoch. A new journal is no copy, and lists none.

**Cost.** A clone whose original runs on lists more of the original's sandboxes.

**Test.** `TestP9ARestoredJournalListsWhatItsOriginalWentOnToClaim`.
