# Passing pages are truncated

**Problem.** The state and the transcript are 25 MB/s that the database needs for two minutes. The failed runs of `big-bill` had filled the disk before they deleted much, so the cost of deleting had not shown.

PostgreSQL 18 at its defaults, with 500 MB in rows of 500 kB and a checkpoint between the steps, by `pg_stat_io`:

| Step | MB to the log | MB to the table | MB read |
| --- | --- | --- | --- |
| Insert, into freed room | 536 | 520 | 515 |
| Delete | 531 | 514 | 520 |
| Vacuum | 539 | 907 | 775 |

That is seven bytes written for each, or 175 MB/s, on disks that do 100 to 200.

**Decision.** Table `passing_pages` has 16 partitions. Each large file of the state or the transcript gets one, which is truncated once no checkpoint needs the file. That leaves the two writes of the insert, and no dead rows. Small files, and those for which no partition is free, go to `pages` as before, so a small biller never truncates.

`TRUNCATE` hides rows even from an earlier snapshot, which would spoil a `pg_dump` in silence. So a partition is left alone while any session has a snapshot from before the last checkpoint, or a lock on it. The biller waits for neither. `row_counts` leaves these pages out, since a count and a truncation cannot be of one snapshot. A restore that lacks them fails at the load.

| Rejected | Why |
| --- | --- |
| A table for each file | It needs the right to create tables for good, and a dump fails if one is dropped as it begins. |
| Partitions by range of file | Attaching one scans and locks the default partition, which has the archive. |
| Unlogged tables | A crash or a failover would lose pages that a closed window relies on. |

**Cost.** A standby server replays the truncation's lock, so a long query there that reads these pages can be cancelled. Readers of bills do not read them.

**Figures.** In `BenchmarkFleet/six-narrow -sandboxes 10000000` the database reached 5.8 GB, with seven windows of bills and three saves, and the server wrote 80 MB/s.
