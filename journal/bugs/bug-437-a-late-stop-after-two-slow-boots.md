# Bug 437: after two slow boots while cut off, a late stop billed the clock's whole error

**Showed.** A journal stopped, and its sandbox ended 8 s later by a right clock. The host booted twice, cut off and an hour slow, and a tracker ran in each boot. Only the second had the end, in its history. With real processes, 10.2 s were billed as 3,587, in Go and in Python.

**Found by** a tester's fuzzer. The tester is a model.

**Cause.** Until the clock is checked, a tracker has one offset for all times from before the boot. The listed renew was by the slow clock and the end by the right one, so the end looked an hour later than that renew. The tracker filled the hour with renews, from before the sandbox began.

**Fix.** A listed run that seems older than a saved change of its sandbox is ended at its outage. Renews then go on from that change, as for a sandbox that is not listed. The same history now bills about 14 s, as it did already when the end came by `Record`.

**Tried.** The first rule compared the change only with the outage. It also took in a run that had outlived its journal, from its second late change on, and an image's simulation and the fuzzer showed that before it was merged.

**Still open.** The boot between is billed for as long as its tracker renewed the sandbox, and up to two intervals after the journal stopped are not. A checked outage between the two changes can be billed. In the fuzzer, one seed misbills 18 of 60 sandboxes with the fix as without it, but its printed errors are now of seconds. With fast boots one seed misbills 39 without the fix and 38 with it, also by seconds; that was not traced. An exact bill needs the list, the lookup and both trackers to say which boot's clock gave each time. That was not attempted.

**Cost.** None in formats or protocol.

**Tests.** `TestALateChangeAfterTwoSlowBootsIsNotRenewedFromBeforeItsSandboxBegan`. `TestALateStopAfterTwoSlowBootsIsChargedToItsOwnTime` shows what is open.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). The stop has its own place, and the journal puts a lost slow boot as late as fits. Its test is now a plain assertion.
