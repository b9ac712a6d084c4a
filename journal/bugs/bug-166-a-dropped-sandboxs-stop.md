# Bug 166: an undated stop of a dropped sandbox was billed across a reboot

**Showed.** With 20,000 sandboxes running, the list dropped the oldest. After a reboot its reap, with no time, was stamped on arrival, a minute after the machine had gone down.

**Found by** the review of release 0.2.0, as a suspicion.

**Cause.** The journal dates such a stop from its list, which is bounded to keep the agent in 64 MiB.

**First fix.** The list keeps a hash of each running sandbox that it drops, with the reboot that ended it, in memory and in `running`. That takes up to about 2 MiB of memory and 1 MiB in the file, and holds 100,000. So the bug remained from about 115,000 sandboxes on one host.

**Second fix.** The rest go into a hash table on the disk, `running.dropped`, which is made only then. It is synced before the list is saved, and a replay makes up for whatever it has beyond that.

**Cost.** On such a host only: 12 to about 30 bytes of disk for each sandbox that never stops, a read for each level of the table when a sandbox is dropped or forgotten or an unlisted one has an event after a reboot, and one more sync when the list is saved. The file does not shrink, though its slots are used again.

**Limit.** The file takes at most 1 GiB, or an eighth of `--max-bytes` (at least 4 MiB). A name that finds no room there or on the disk is forgotten. Events come first.

**Ruled out.** Dating every unlisted stop at the reboot would cut short a sandbox that a collector reaps for another host. A Bloom filter would do that now and then. Keeping every hash in memory has no bound under a daemon that lets leases lapse.

**Tests.** `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox`, `TestP9AStopWithNoTimeIsDatedAtTheRebootHoweverManyWereDropped`, and `TestASpill…` in package `running`.

**Third fix.** The loss or damage of that one file brought the bug back. It now has a copy (`running/buckets.go`). A bucket is read from the first file that has it intact, and the other is mended. A file that fails to take a write is removed, and a start makes it again. That doubles the table's reads, writes and size. The copy goes before a name is turned away, so the limit is as it was. `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheFileOfTheDroppedIsLost` failed before, and `TestASpillKeepsEveryNameThoughOneFileFailsAfterTheOther` is new.

**Still open.** A name that both files have lost, or that had no room, leaves on the host what a sandbox of another host leaves, and the two need different dates. `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughBothFilesOfTheDroppedAreLost` shows it. This was briefly listed as a limit that no system could avoid. A second reader disagreed, as the cell's log may still have the take. Reading the list back from there has not been built.

**Release 0.4.** The journal now refuses such a stop, and names `down` in the message. The spill file records whether it is whole, so a host that has only spilled names refuses nothing. The refusal lasts for `--max-late` after a reboot: the loss of trace is permanent, and without that limit no collector could ever reap a sleeping sandbox there with no time. A stop that comes later still is stamped. A tracker does not depend on the list for this. `TestP9AStopWithNoTimeIsRefusedOnceBothFilesOfTheDroppedAreLost` replaces the expected failure.

**The refusal no longer ends.** A stop that came after `--max-late` was stamped, which billed the whole outage for a sandbox with no lease, and up to a lease for any other. The price is that a collector must date its reaps on such a host, as the refusal says.

**Area.** agent
