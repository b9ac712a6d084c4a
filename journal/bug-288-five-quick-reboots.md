# Bug 288: five quick reboots lost the first, and its outage was billed

**Showed.** In the seeds of [bug 287](bug-287-a-late-take-under-a-slow-boot.md), a start listed other sandboxes than the process before it. After twelve reboots a minute apart, a stop with no time was dated 8 min after the machine had first gone down.

**Found by** fresh seeds of the simulation.

**Cause.** The mark has room for four reboots that the list of sandboxes does not show yet, and a chore saves the list. If no process lived that long, the oldest reboot was dropped, and its sandboxes were ended by a later one.

**Fix.** A start that fills the mark saves the list before it takes any event.

**Limit.** A disk that has no room for the list through five reboots still loses the first.

**Test.** `TestP9ASandboxEndsAtTheFirstOfManyQuickReboots`, and both seeds pass.

**Still open.** `TestP9ASandboxEndsAtTheFirstOfManyRebootsThatHadNoRoomForTheList` shows the limit. No fix has been tried.
