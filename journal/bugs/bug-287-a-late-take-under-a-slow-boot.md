# Bug 287: a late take listed a stopped sandbox under a slow boot

**Showed.** In seeds 70509 and 71000 of `TestP7AndP9`, a take was saved after the stop that followed it, in a later boot whose clock was unchecked. The sandbox was listed as running. The check noticed only because [bug 288](bug-288-five-quick-reboots.md) made the next start list it otherwise.

**Found by** fresh seeds of the simulation.

**Cause.** The times of a boot that begins behind the one before do not compare with that one's, so its events count as later. That was applied to every event saved in the boot, also to a caller's time that its clock cannot have given.

**Fix.** A time that no clock of the host has shown, or that is from before the slow boot began, is compared with a checked time as usual.

**Test.** `TestP9ALateTakeListsNoStoppedSandboxUnderASlowBoot`.
