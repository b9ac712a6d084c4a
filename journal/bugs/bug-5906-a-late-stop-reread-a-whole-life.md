# Bug 5906: after a restart, a late stop read the cell back to its sandbox's claim

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** 40 stops that were four renews late read 60 million events, in each of ten slices. Closes were 15 s late, and the cost grew with the sandboxes' age.

**Cause.** A restart loses the trails, so the renews come from the cell. The reading began where their step did, though the bill needs only its end.

**Fix.** It begins about eight renews before the late event, by the step's mean interval, and four times as far back each time that this is too little. A trail was already read in that way.

**Cost.** A reading still begins at a stored cursor, which can be a checkpoint's period earlier, and takes the whole cell if over 16 hosts have such stops.

**Test.** `TestBug5906ALateStopReadsOnlyTheEndOfALongStep`, with a planted bug.
