# Bug 431: a survivor could not get past damage in the packed segment that had its anchor

**How it showed.** One bit was flipped in the packed segment that had the biller's position, on a cell's only survivor. Every step of the recovery succeeded, but the biller closed no more windows, and the new replicas never got the log. It is [bug 124](bug-124-damage-on-the-only-survivor.md) after its fix.

**Found by** a tester, a model.

**Cause.** A packed segment has one checksum, so all of it is damaged at once. A recovery went back only to an anchor before the damage, and the anchor is just before what is awaited: as a rule in the same segment. So it kept the damage.

A second cause lay behind that. A state that has gone back has its readers' earlier positions, so damage before the anchor, which they had passed, was awaited again and did not expire. That also stopped the copy of a log with two damaged entries, one on each side of the anchor, and no packing.

**Fix.** An anchor serves if it is before the first entry that is both damaged and awaited. If it is inside the damage, the log ends at the anchor, and expires up to there. Before a recovery goes back, the replica saves in its state how far the readers had got, and nothing before that counts as awaited again.

**Rejected.** Keeping the anchor before the start of the segment. Hosts would have to send the whole segment again, which in a quiet cell can reach further back than they keep events, though most of it has been read. It would also leave the second cause.

**Cost.** `state.*` has one more optional field. The log before such damage expires, as it does before any damage that nobody awaits. That is now so even if the log has its first entry, where the recovery used to go back to the empty state.

**Tests.** `TestP1ASurvivorGoesBackToAnAnchorInsideADamagedSegment`, `TestP1ASurvivorThatDiesAsItGoesBackIntoADamagedSegmentGetsPastIt` and `TestP1GoingBackDoesNotMakeEarlierDamageAwaitedAgain` fail without the fix. The tester's script bills every event and refills the cell, also after an upgrade from release 0.2. The simulation still damages no packed segment. A copy of it that did passed 375 seeds, 31 of them with such damage. In its first run five failed, as the segment was still in memory when it was damaged: the recovery did not know of it, `status` said to recover again, and the simulated operator never does.
