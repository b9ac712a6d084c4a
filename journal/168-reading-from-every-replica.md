# Reading from every replica

**Problem.** With ids, a return of 972 million events landed in 101 s and was billed in 261 s: the biller got 75 MB/s from its one replica
and used half a core. One path between two machines carried 100 to 135 MB/s, and three paths into one machine carried 308.

## Options

| Way to share a stretch of the log | Against it |
| --- | --- |
| Each replica streams every third run of entries | The slowest sets the pace, and a dead one stops the stream until a timeout |
| Long ranges, each a stream of its own | An entry has 100 bytes or a megabyte, so a range's size is unknown, and those that wait their turn need unbounded memory |
| Always read this way | A piece beyond the log's end cannot be sized, and every live reader would take three connections |
| **Pieces of one frame each, only when far behind** | A request for each megabyte |

We built only the last (`0cd77e1`). The reader guesses how many entries make a frame. If the replica stops short, the rest becomes another piece, so a bad
guess costs a request and never memory. A replica gets a new piece for each that it answers, with four outstanding.

There is no timeout for a slow replica. When the stream waits for a piece and another replica is idle, that one is asked for all that the late one owes, and the
first answer counts. So slow, frozen and lagging are one case. The spread judges no error either: if it can get no further, the
ordinary stream goes on from the same cursor, and it alone says `cursor_expired` or `cursor_diverged`. Frames of another life are refused.

## Figures

`go test ./reader -run '^$' -bench FarBehind` reads 600 MiB of uneven entries through paths of limited rates. One run, on a machine with a load of 50, in MB/s:

| Paths | 8 decoders, so 32 pieces ahead | 1 decoder, so 8 |
| --- | --- | --- |
| 100, as before | 100 | 99 |
| 100, 100, 100 | 276 | 200 |
| 100, 100, 500 | 496 | 358 |
| 100, 100, 10 | 189 | 160 |
| 100, 100, 0.3 | 147 | 163 |

Beside a path of 500, the other two add nothing: the fast one runs to the end of the window and waits. A reader that chose one of those three at random averaged 136.

## What went

The leader used to send away a reader that took 64 MiB in 2 s. A reader that is behind now takes only a share from it, and one that keeps up takes one copy of
what the leader already sends twice. Shedding would also have ended a third of the spread.

We expected the replica's cutting of ids to be the next limit. It [does 66 to 75 million events a second on one core](112-reads-that-stall-or-skip-ids.md), so
972 million cost 14 core-seconds, now shared among the replicas and four pieces each. With local ids there is nothing to cut. We left it alone.
