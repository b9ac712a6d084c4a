# Interfaces on data unlike the generator's

The generator repeats a few hundred shapes on each host, and the block format is built on that. To see
what happens without it, `bench/interfaces` has a kind of data, `odd`, with a new sandbox on every
event and names drawn from thousands. Its first run, on a busy machine, with 2 million events:

| | `plain` | `odd` |
| --- | --- | --- |
| Go `Append`, M events/s | 2.2 | 0.31 |
| Go reader, M events/s | 16.6 | 1.2 |
| `read`, peak MiB | 130 | 1,135 |
| `bills`, s | 0.03 | 11 |

Time grew no faster than the data between the two sizes, except for `bills` (12 times). The memory of
`read` and of the biller did grow with it.

In an append, 45% of the time was encoding, mostly a map that numbers each distinct string, which was
made again for every block. A table that keeps its memory and takes one probe for a new string
(`internal/format/numbering`) replaced it and the builder's map. Building and encoding an `odd` event went
from 900 to 955 ns to between 600 and 830, in alternating runs under heavy load. With few shapes the
change was within the noise. An `odd` event has eight strings to look up, and that cost remains.

`append` decoded its input twice, to check it and to send it. It now keeps the finished requests from
the first pass.

We suspected that holding the agent to four cores slowed single requests. With 4, 8 and 32 cores it
took 14 to 15, 11 to 12 and 8 to 11 thousand a second on the busy machine, so the limit stayed.
