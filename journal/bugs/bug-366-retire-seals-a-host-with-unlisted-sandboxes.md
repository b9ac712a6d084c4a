# Bug 366: a host was sealed while sandboxes that its list had dropped were running

**Showed.** 20,000 sandboxes ran on a host, and were reaped newest first. `--retire-on-exit` sealed the journal and exited 0 with 4,000 still running, and 80,962 s were billed as 171,925. `host retire` did the like with no `--force`.

**Found by** a tester.

**Cause.** The check for a busy host looked only at the list, which holds about 16,000.

**Fix.** The list keeps the longest lease of the sandboxes that it has dropped, and those with no lease apart. They count as running until they have all stopped, or that lease has passed since the last drop and since the journal could take renews. That goes by the boot-time clock, so a wrong wall clock changes nothing.

**Cost.** A host can count as busy for a lease longer than it is. Past about 115,000 sandboxes their stops are not counted, so the whole lease must pass, and if one has none it takes `--force`.

**Second fix.** A list whose file was lost had no trace of the sandboxes that had been silent since the oldest segment, so the host counted as idle. The list now has a second file, `running.copy`, and a start mends either from the other (`listfiles.go`). That costs one more synced write whenever the list is saved, and its size again on the disk. `TestP9AHostIsBusyThoughItsListWasLost` failed before, and `TestP9TheListOutlastsTheLossOfEitherOfItsFiles` is new.

**Tried and dropped.** A copy that gave up its room to events changed what a full disk does when it borrows a backlog, and failed those tests. It is now written in place, and goes only if the list itself has no room.

With both files lost, or no room for them, it was still idle. That is [bug 425](bug-425-retire-after-a-lost-list.md).

**Test.** `TestP9AHostIsBusyWhileASandboxThatItsListHasDroppedMayRun`, which fails without the fix. The tester's script passes both ways.
