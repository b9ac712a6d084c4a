# Bug 447: reaps of sleeping sandboxes were taken for those of the lost ones

**Showed.** A host had lost its list with 8,000 sandboxes running and 8,000 asleep. The sleepers were reaped, and `host retire` exited 0.

**Found by** a tester, who was trying the fix of [bug 425](bug-425-retire-after-a-lost-list.md).

**Cause.** Any stop of an unknown name came off the count of the lost.

**Fix.** Only a renew or a hibernate does, since a sandbox that sleeps has neither.

**Cost.** A lost sandbox that is reaped with no renew still counts, until the longest lease has passed. With no lease, the host retires only with `--force`.

**Test.** `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` now reaps one that slept, and failed before the fix. The tester's script passes.
