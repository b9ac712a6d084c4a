# Encoding: rows or columns

**Problem.** PostgreSQL lands 6-byte events at over a third of what the disk can write three times. To
double that, an event has to take about half the bytes, and decoding it, which the leader, the biller and
every reader do, must cost nothing per string.

**Result.** Columns won. Rows are in the tag `baseline`; columns came in `7b69398`.

`go test ./internal/format/block -run '^$' -bench Block`, on one core of a lightly loaded EPYC, over the first
blocks of hosts with uneven rates. Rates are millions of events a second. Decoding includes validation.

| Events a block | Ids and labels | Rows: bytes | encode | decode | Columns: bytes | encode | decode |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | no | 71.0 | 0.40 | 0.62 | 50.7 | 8.1 | 5.8 |
| 1,000 | no | 12.5 | 2.6 | 3.6 | 7.8 | 7.0 | 28 |
| 16,000 | no | 6.8 | 2.6 | 3.1 | 3.24 | 72 | 141 |
| 65,536 | no | 6.5 | 2.6 | 2.8 | 3.03 | 101 | 149 |
| 3 | yes | 118.9 | 0.25 | 0.87 | 120.8 | 3.1 | 3.8 |
| 1,000 | yes | 34.6 | 0.90 | 1.4 | 25.6 | 4.6 | 20 |
| 65,536 | yes | 26.4 | 1.8 | 2.0 | 19.6 | 26 | 101 |

The rows' speed flatters columns. Our row decoder spells out every name, and validates and interns each
event to build the column form. The rows that `bench/` gives the peers do neither. The bytes are a fair
comparison.

## Why byte planes

The entropy of an event without an id is about 14.1 bits for a Poisson gap in microseconds, 7.6 for one
of 200 sandboxes, and under one for its type: 2.8 bytes. Splitting each column of integers into planes of
bytes, and letting zstd code each plane, reaches 3.03 with no entropy coder of our own. A plane that does
not shrink, such as the gaps' low bytes, is stored raw and costs nothing to decode. The type shares a
number with the shape, since alone it would pay Huffman's minimum of a bit.

With random UUIDs, 16 of the 19.6 bytes are the id. No encoding can double the peer there.

## Tried and dropped

- **Huffman alone where zstd's matches save nothing.** We guessed that zstd's sequences in noisy planes
  were slowing the decoder. With both tried and the smaller kept, the size stayed at 3.027 bytes, decoding
  stayed at 120 to 130 million a second, and encoding fell by about a third.
- **Compressing parts from 256 bytes up.** A third of the time to encode a live batch went to zstd, for a
  tenth of its bytes, which [packing](11-packing.md) recovers anyway. The threshold is now 1 KiB.

Joining two or three planes in one pass, in place of one pass each, gave about 10%.
