# Small live batches at rest

## The problem

At peak a live batch has about three events, and each brings its sandbox's whole description. Stored
as they came, they take 115 bytes an event. The goal was 29.5, and a random id alone is 16.

## Options

`go test ./internal/store/pack -run '^$' -bench .` builds entries like those of `peak.yaml`. The machine was
a 32-core EPYC under a load of about 50, so the times are high.

| At rest | Bytes an event | CPU-s a million events |
| --- | --- | --- |
| As they came | 115 | 0 |
| zstd over a whole 48 MiB segment | 55.8 | 0.7 |
| A zstd stream for each host, flushed after each batch | 53.3 | 7.4 |
| Joined by producer, 16 MiB segments | 30.9 | 2.2 |
| Joined, 32 MiB | 26.4 | 2.2 |
| **Joined, 48 MiB** | **24.3** | **2.0** |
| Joined, 64 MiB | 23.0 | 2.0 |

Only joining reaches the goal. It stores each sandbox once a segment, and recomputes every seq and
running checksum. A stream would also make each batch depend on all before it, and a cursor must
start anywhere. The stream figure is for column blocks fed to zstd; rows might do somewhat better.

Each replica packs its own applied segments, off the loop. It rebuilds every entry and compares the
bytes before the old file goes, which is over half the cost. An entry that differs is stored whole.
A segment that is mostly backlog is left after a 4 MiB sample, so a mass return is written once.

## The segment size

Larger segments pack better, but the open one is not packed at all. Over days that is nothing. In a
two-minute run it adds up to 7 bytes an event, depending on how full it is when the run ends:
`peak.yaml` reported 27.4 with 32 MiB segments and 30.1 with 48 MiB, one run each. By the table, both
have a worst case of about 31, so we took the one that is smaller in the long run. **A two-minute
run can therefore miss the goal.**

## What it costs

We had hoped for 1.5 CPU-s a million. A third of the first version's time was zstd on batches of a
few hundred bytes, which the block encoder now leaves alone. That raised the unpacked size from 104 to 115.

A first read in a packed segment takes 11 ms. Reading on goes at 1.0 M events a second on one core,
since each small batch is encoded again, and that is also the pace at which an empty replica is fed
from packed segments. [Copies](222-copying-packed-segments.md) and [billers](224-joined-pages.md) now take the blocks as they are.
