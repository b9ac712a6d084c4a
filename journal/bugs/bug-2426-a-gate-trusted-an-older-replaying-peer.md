# Bug 2426: a restart gate trusted a replaying peer of release 0.3

**Found by** a model that read the fix of bug 830, which left it open.

**Showed.** It was never seen. In a half-upgraded cell, a disk from before a change of voters could pass its gate without the one voter that had some committed entries.

**Cause.** A peer of release 0.3 does not say that it is replaying a change of members.

**Fix.** Its hello already has its roster and its last change. If a peer states no level and its roster is the older, its report does not count.

**Cost.** If damage keeps such a peer from replaying, and no other replica can tell it the roster, the gate waits and names it.

**Test.** `TestBug2426AnOldDiskWaitsForAReplayingPeerOfAnEarlierRelease` gives the peers' hellos no level and an old roster. It was not tried with a real replica of 0.3.

**Since.** A replica of 0.3 is now refused at any level, so the fix and its test are gone. `TestAReplicaThatStatesNoLevelIsNotAdmittedEvenAtTheFirst` checks the refusal.
