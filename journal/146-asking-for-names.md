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

## Not waiting at all

With 333 hosts the slowest close still ended 0.3 to 0.7 s after the longest stall, and every close paid a round trip through a replica's loop. A second patch on one wait was the sign to remove the wait.

| Option | Why not, or why |
| --- | --- |
| Names come with the pages | An entry has seqs and no runs, so each replica would need a ledger as of every cursor, or each landing more bytes. |
| Commit the seqs, and name them later from the table | A second table, with tens of bytes for each host in every window. |
| **Ask beside the commit, and write the answer with the next transaction** | A kill in between loses nothing, as a checkpoint waits for the names before it and a restart bills those windows again anyway. |

A cell that dies for good just after sealing a window leaves the same gap as before. The hedged call (last in 989b7b2) is deleted.

## A map that two goroutines shared

Asking beside the commit gave the seqs a second reader. A part with no seqs of its own took the closer's map itself, which the closer went on adding to, and Go can end a process for that. The race detector found it in one run of three. Adding to an empty set now copies.

## Waiting again

That gap made a recovery refuse the whole record, so [the wait and the hedged call are back](bugs/bug-354-closed-without-names.md).
