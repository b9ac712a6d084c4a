# Decoding, and what limits one stream

The leader, the biller and every reader decode each block. With ids and labels, a block of 32,768 events
took 11 ns an event: a third in zstd, a quarter in the shapes, a quarter in the loops over keys and times,
and a tenth in copying the ids.

`go test ./internal/format/block -run '^$' -bench Block`, in million events a second. These are medians of three alternating
runs on a busy machine.

| Block | Before | After | With the ids borrowed |
| --- | --- | --- | --- |
| 3 events | 5.5 | 8.9 | |
| 3, with ids and labels | 3.0 | 4.3 | 4.0 |
| 32,768 | 181 | 215 | |
| 32,768, with ids and labels | 93 | 111 | 123 |

- The varint reader keeps an offset in place of a slice, which makes it small enough to inline.
- Keys are split four at a time. Times are checked one by one only if their gaps could take them out of range.
- `block.View` leaves raw ids in the block. It is a second entry point, since a caller that reuses its buffer needs the copy.

A fuzzer ran the old decoder against the new on two million inputs, and they agreed on each.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Spare room after zstd's output, so that it may use its wider copies | No change: 30 µs for the keys either way |
| xxh3 of 16 bytes written out, to spare a call for each id | 1 ns of the leader's 18, too little for a copy of a library's hash |
| A table of strings that waits before it shrinks | 7% on `odd` appends, within the noise |

## Small batches

On batches of three events, eight decoders spent three times as long on each as one did. Every batch had its own
columns from a pool, filled on one core and returned on another. They now go in bundles of 32, and a landing's fields are
parsed in one loop. Eight decoders went from 7.3 to 11.6 million events a second with ids, and from 9.8 to 19 without.

The Go reader's figure in `bench/interfaces` is another matter. It is a process's first read and lasts under a tenth of a second, most of it spent
touching new memory: the same read again gives 60 to 85 million. Sizing the shapes' pools from the first few shapes took it
from 23 to 30 million.

## One connection

With ids, eight decoders were little faster than one. We suspected the reader, but an event is then 19.7 bytes, so the goal of 320 million is 6.3 GB a second.
A program that only checksums and copies through loopback TCP gave:

| Connections | GB a second | Would carry, million events a second |
| --- | --- | --- |
| 1 | 2.4 to 2.7 | 120 to 135 |
| 2 | 5.3 to 5.4 | 270 |
| 4 | 9.4 to 10.1 | 480 to 510 |

The stream runs at the first line. Striping it on loopback too, with all six stripes written and read at once, gave 146 million against 114,
and then the frame's checksum was the serial step. Only whole frames on separate connections could reach the goal. Each stream would hold several times
as many frames at both ends, and failover would have to watch each connection, for a gain that needs a link of 50 Gbit/s. We did not build it, and the goal is missed.
