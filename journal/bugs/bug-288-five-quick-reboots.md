# Bug 288: five quick reboots lost the first, and its outage was billed

**Showed.** In the seeds of [bug 287](bug-287-a-late-take-under-a-slow-boot.md), a start listed other sandboxes than the process before it. After twelve reboots a minute apart, a stop with no time was dated 8 min after the machine had first gone down.

**Found by** fresh seeds of the simulation.

**Cause.** The mark has room for four reboots that the list of sandboxes does not show yet, and a chore saves the list. If no process lived that long, the oldest reboot was dropped, and its sandboxes were ended by a later one.

**First fix.** A start that filled the mark saved the list before it took any event. A disk with no room for the list through five reboots still lost the first.

**Fix.** That is gone. Of reboots that no event parts, the mark keeps only the first and the last. Before a commit it moves all but two to the spells, whose file is small and has spare room (`unlisted.go`). So it always has room for the reboots that follow an event.

**Cost.** If not even the spells can be written, the append is refused as `journal_full`. They have a new JSON field, so their version stays.

**Tests.** `TestP9ASandboxEndsAtTheFirstOfManyQuickReboots`, `TestP9ASandboxEndsAtTheFirstOfManyRebootsThatHadNoRoomForTheList`, `TestP9EachOfManyRebootsEndsItsOwnSandboxes` and `TestP9AnEventIsRefusedIfTheRebootAfterItWouldHaveNoRoom`.
