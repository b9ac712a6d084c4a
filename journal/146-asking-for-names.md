# A close that waited for a frozen leader

Each close asks its cells what the billed events are called, for `cell recover --bills`. With the leader killed, frozen and cut off in turn, the watermark stood no longer
than in the release, yet the slowest close took a second more. So the wait was in the biller.

The request went to the replica that had last answered, and a call gives up a silent replica only after 1.25 s. That is longer than the second for which a close waits for
names, so those windows were both late and without them.

| `failover` with 12 hosts, under TLS, on a busy machine | Slowest close in three runs, ms |
| --- | --- |
| The release, which asks nothing | 934, 1,065, 1,098 |
| One replica at a time (commit 3d9ee07) | 926, 1,704, 1,974 |
| The next replica too, after 40 ms | 975, 1,044, 1,057 |

A shorter silence limit was the other choice, and was not built: slow disks and long links need the long one. Asking again costs nothing when the first replica answers in time.
