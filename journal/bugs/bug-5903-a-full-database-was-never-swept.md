# Bug 5903: a database that a backup had let fill was never swept again

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** A snapshot kept old transcripts until PostgreSQL's disk was full. It then ended, and bills never resumed, though 122 of 150 MiB were the biller's own garbage.

**Cause.** The writer sweeps only between commits, and the commit that needed the room never returned.

**Fix.** A commit that fails, or waits for its pages, empties the garbage's bins every 2 s. It cannot call Sweep for that: Sweep moves the head, and a later try would take that for its own lost commit.

That alone failed on real processes. With no block free, `TRUNCATE` cannot make its new indexes. So such a bin is dropped, which needs no room, and is made again in a later transaction, with its rights. Any biller that finds one missing does the same.

**Cost.** One more round trip for each bin that is swept. A role that may not create tables drops none, and still needs a person to free a few blocks. So does a biller that is restarted while the server refuses new sessions.

**Test.** `TestBug5903GarbageBinsAreEmptiedWithinAWriteAndOnlyByTheLeader` and `TestBug5903ADroppedBinIsMadeAgainWithItsRights`. Only the model's script fills a real disk.
