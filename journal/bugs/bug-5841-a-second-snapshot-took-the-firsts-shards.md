# Bug 5841: a second snapshot took the first one's shards

**Area.** biller

**Found by** the race detector, in one run of CI. No release has this bug.

**Showed.** In `TestP9AnAssumedStopThatRelease01ReadIsPassedOver`, a shard changed while a save was reading it. No wrong bill was seen, but that save could have held a later state of the shard.

**Cause.** A shard knows only its last snapshot, and is copied for that one before it changes. The rebuilding of a database of release 0.1 makes a checkpoint of its own, and did not wait for the save that was being written.

**Fix.** A snapshot first copies each shard that the last one still needs.

**Cost.** None, unless two overlap.

**Test.** `TestBug5841ASnapshotKeepsItsShardsThoughAnotherIsMade`.
