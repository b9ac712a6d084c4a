# The baseline

The tag `baseline` is commit `3f1af1c`: the first on which `smoke`, `peak`, `failover` and a short
`mass-return` were all run and passed the checker. It takes the first side of each open choice: rows
under zstd, gRPC streams, live batches stored as they came, and a leader that sends every byte to each
follower.

These are single runs on a shared 32-core EPYC at a load average of 60 to 90, with the hosts' journals
on tmpfs. They say that it worked, and little about speed. [Performance](341-the-figures-of-three-releases.md) compares
it with later commits on a quiet machine.

| Workload | Result |
| --- | --- |
| `peak` | 5,996,253 events. Landed p99 166 ms, steady close p99 901 ms, 110.8 bytes an event, 40.7 CPU-s a million. |
| `failover` | Longest stall 653 ms. Three elections for three faults. |
| `mass-return`, 20 minutes of backlog | 54 million events read in 9.7 s and billed in 10.2 s, at 9.2 bytes an event. The largest replica took 1,987 MiB. |

## What was fixed before any code

Three choices were made first, because every package is written against them, and none has had to change.

- **Events are columns in memory**, whatever the encoding. A sandbox's tenant, sizes and labels are a
  *shape*, stored once. The checksum hashes each shape once and adds a few multiplications for each event.
  So the encoding could be swapped by replacing one package.
- **The checksum ignores moves.** It covers an event's original time, so a copy of a journal that moved an
  event differently still recognises it in a fork search.
- **The digest and the checksum are sums** of independent terms. Either can be taken over any part, in any
  order, on any core. A chained hash would have put every event of a host on one core. The price is that
  they detect accidents and not forgery.
