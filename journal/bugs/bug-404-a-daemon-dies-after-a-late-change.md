# Bug 404: a daemon that died just after saving a late change billed a lease of the outage

**Showed.** A sandbox outlived its journal, and the machine then rebooted. The next tracker heard late of a meter, resize or take from that time, and saved it. If its daemon died before the next append, the change's lease was billed into the outage.

**Found by** the author of the fix of [bug 394](bug-394-late-changes-after-the-journal-stopped.md), of which it was what remained.

**Cause.** The renew that takes the lease back must follow the change, and went in another append, as another clock dated it. The next tracker found the change saved, and added nothing.

**Fix.** The change is dated by that renew's clock, which is the journal's, as a change of the history already could be. The two are then one step, and go in one append. The tracker no longer keeps a note of a lease that it has yet to take back.

**Ruled out.** A reap before the change would take the sandbox off the journal's list. A change with no lease of its own would conflict with its own repeats. And a next tracker that always took the lease back would cut the run short if its history left out a later meter.

**Cost.** Such a take goes by a backfill, and so waits for no grant.

**Test.** `TestADaemonThatDiesWhileItSavesALateMeterBillsNoOutage`, which is also replayed in Python.
