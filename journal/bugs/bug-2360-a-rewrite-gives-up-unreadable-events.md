# Bug 2360: a rewrite gives up events that were unreadable for a minute

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A disk refuses a page for a minute, while the journal corrects a wrong clock. That page's events are gone when the disk recovers, and their epoch stalls as `damaged`.

**Cause.** The corrected segment replaces the old file.

**Fix.** A rewrite waits for as long as the device refuses events that the cell awaits from this journal. The host stalls as `damaged` meanwhile. Once its epoch has been declared lost, the rewrite goes on, and a new epoch lands the readable events. As for any lost journal that returns damaged, a further epoch then owes the rest, and needs its own declaration.

**What is left.** A copy, and a host with `--ack landed` whose refused events were never confirmed, still wait for only a minute. No stall would name the first, and the second has promised nothing.

**Not chosen.** Keeping the old file beside the new one needs two renames, and the clock's error would have to be kept for as long.

**Cost.** The readable events of that backlog wait too, until the disk recovers or the loss is declared.

**Tests.** `TestP1ACorrectionKeepsEventsThatCannotBeRead` and `TestP1ACorrectionWaitsForRefusedEventsUntilTheirLossIsDeclared`.
