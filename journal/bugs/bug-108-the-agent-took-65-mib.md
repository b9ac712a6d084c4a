# Bug 108: the agent took 65 MiB

**Showed.** `TestTheAgentStaysIn64MiBAtEveryLimit/a_sandbox_each` failed now and then.

**Found by** the review of release 0.2.0.

**Cause.** A heap profile showed 35 MB live while the host was cut off, against 24 MB while it was connected. The difference was a compaction that ran beside a request of the largest size. The memory limit follows what is live, and a slow collection adds to that.

**Fix.** An append of 65,536 events or more and a compaction take turns, and none begins for 2 s after such an append, while its reply is written. The limit rises only once two collections in a row agree.

On four busy cores that subtest took 50 to 60 MiB in 19 runs before, and 49 to 53 in 12 after. The 65 itself did not come back in any run.

**Cost.** Such an append can wait for one segment's compaction.

**Tried.** A collection before each large append, with or without returning free pages, left the range as it was: 50 to 61 MiB.

**Test.** `TestAVeryLargeAppendWaitsForACompaction`.
