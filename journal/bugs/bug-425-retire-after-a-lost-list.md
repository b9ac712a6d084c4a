# Bug 425: a host retired with its sandboxes running, after a kill on a full disk

**Showed.** A disk had no room for the list of 8,000 sandboxes, whose claims had landed and made way. The agent was killed and started again. The list was empty, and `host retire` exited 0 with no `--force`.

**Found by** a tester, who was trying the second fix of [bug 366](bug-366-retire-seals-a-host-with-unlisted-sandboxes.md). That had called this unavoidable.

**Cause.** The check for a busy host knew nothing of sandboxes whose names were lost.

**Fix.** The mark, which needs no room, has the number of running sandboxes and their longest lease (`running/lost.go`). A start that has lost the list takes off those that it finds in the segments. The rest count as running until as many unknown names have had a renew or a hibernate ([bug 447](bug-447-reaps-counted-as-the-lost.md)), or that lease has passed while the journal could take renews. They keep the host's grants too.

**Cost.** A pass over the list at each upkeep. If a lost sandbox has no lease and neither renews nor hibernates, the host retires only with `--force`.

**Limits.** The mark trails by about a second, and a repeated hibernate or a late meter of a forgotten sandbox counts as one of the lost.

**Ruled out.** Refusing for ever whenever the list is `incomplete` would stop an idle host from retiring after any damage.

**Test.** `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` failed before the fix. The tester's script passes.
