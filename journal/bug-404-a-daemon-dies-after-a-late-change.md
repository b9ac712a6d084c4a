# Bug 404: a daemon that dies just after saving a late change bills a lease of the outage (open)

**Shows.** A sandbox outlives its journal, and the machine then reboots. The next tracker hears late of a meter, resize or take from that time, and saves it. If its daemon dies before the next append, the change's lease is billed into the outage.

**Found by** the author of the fix of [bug 394](bug-394-late-changes-after-the-journal-stopped.md), of which it is what remains.

**Cause.** The renew that takes the lease back must follow the change, and goes in another append, as another clock dates it. The next tracker finds the change saved, and adds nothing.

**Why it is open.** Three fixes were considered, and none was built. A reap before the change would take the sandbox off the journal's list. A change with no lease of its own would conflict with its own repeats. And a next tracker that always took the lease back would cut the run short if its history left out a later meter.

**Test.** `TestADaemonThatDiesWhileItSavesALateMeterBillsNoOutage`, an expected failure.
