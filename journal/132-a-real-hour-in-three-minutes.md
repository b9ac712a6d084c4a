# A real hour in three minutes

## The problem

Every close that had been timed was of a window of seconds. An hour's close depends on a million running sandboxes, on the hours already in the database, and on the distance to it. Three real hours for each run would have left no time to compare anything.

## What was chosen

A backlog already starts on a window's boundary, so one of 2 h 58 min puts an hour's end two minutes into live load. The biller bills the earlier hours itself, so its database is whatever its own code makes. Loading a prepared database would have needed one for each release, and skipped the work that ages it.

Both sides run as the plain `tally` command, and are timed by a query for the window's row. The released biller reports nothing to the simulator, and timing one side from within would have favoured it by up to 10 ms.

Two things could flatter the newer side, and each is checked:

- A biller that is still catching up at the hour's end looks slow. The run fails unless its provisional rows counted the whole backlog 20 s before. The released biller failed that with a million tenants on a busy machine, so that workload has two minutes more.
- A pool replaces an idle connection silently. So the relay drops the connection that carries the next real request, and the run fails if none came.

## Does it measure the real thing?

The released biller, one run each on a shared machine, beside an earlier measurement of its third hour:

| Database | This workload, s | Earlier, s |
| --- | --- | --- |
| SQLite | 3.9 | 4 to 7 |
| PostgreSQL | 9.0 | 8 to 13 |
| PostgreSQL, 7 ms away | 53.7 | 53 to 56 |

With a dropped connection it took 39.6 s, on a much busier machine. It had sent nothing in the seven seconds before the end, so the drop hit the close itself.
