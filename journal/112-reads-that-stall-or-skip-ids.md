# Stalled pages, expired damage, and streams without ids

## Stalled pages

Sixteen clients that stopped reading held every page slot for a minute, and others got 503. A shorter
deadline would cut off slow links, and more slots would only move the limit and cost megabytes each. But a
page may end anywhere. So one that has waited 100 ms for its client, while all slots are taken, ends where it
is. It keeps two chunks, about 1 MiB, in one of 256 cheaper slots, and its client gets a whole, shorter page.

## Damage past retention

Seed 7,223,117 of the first release: a replica kept a segment for its later entries, an early one rotted, and the peers had
dropped it. Reads answered `unavailable` for as long as the segment stayed. Changing the error alone would not
do, since a reader with no cursor starts at the first entry. For readers the log now begins after
such damage, once the peers have had three seconds to mend it. With that change alone, the seed passes.

## No ids for the biller

Ids are a block's tail, but nothing says where the tail starts. The number of amounts depends on the shapes
and keys, so the replica must decode the rest of the block to find it. Guessing from the end could be fooled
by ids, which users choose, and storing the offset would be a new block format.

`go test ./reader -run '^$' -bench BareStream`, on loopback with 8 cores of a machine under heavy load, in
millions of events a second. Each range is three runs, alternated with the first row's.

| | Backlog with ids | Bytes an event | Live batches of three, with ids | Bytes an event |
| --- | --- | --- | --- | --- |
| Ids are sent | 74 to 88 | 19.5 | 6.1 to 10.0 | 127 |
| Every block is cut, on one core | 66 to 75 | 3.5 | 1.4 to 1.7 | 109 |
| Blocks of 1 KiB or more are cut, on up to four cores | 117 to 166 | 3.5 | 8.2 to 10.3 | 127 |

We expected cutting to be nearly free. For small blocks it saved a seventh of the bytes at a quarter of the speed,
so they keep their ids. A packed segment rebuilds its blocks anyway, and leaves out both the ids and the
checksums that cover them. Digests use neither, so manifests verify as before. The gain that matters is
between machines, where the link is the limit; that has not been measured here.
