# A catalog for each segment

## The problem

A search for one sandbox decoded every event: ten minutes for a day at peak, and six hours for five weeks. A window early
in a 300 s stall took 12 s to read, as its range runs to the entry that sealed it. A manifest's binary search opened about ten packed
segments, of which a replica keeps three, so beside a crowd of scans window queries timed out for minutes.

## What a skipped segment still owes the reader

A list of names was the obvious index, and is not enough. A filtered stream has always carried every notice, manifest and
watermark, and a tally of what it left out, and released readers rely on that. So a catalog also has *strides*: runs of
entries that end at each notice or window boundary, each as one entry with no batches. A search sends those in place of the
segment, and a released reader cannot tell. The same strides answer window queries and the list of windows, and their
tallies say which windows a stretch of a stall has events for. So [the read path](50-read-path.md) still keeps no table that must be
checkpointed, copied or repaired: a catalog is made from its segment alone, and any doubt means reading the segment.

## Names

| Option | Bytes a name | Verdict |
| --- | --- | --- |
| The names themselves | 16 or more | Not built. With 60,000 sandboxes in 440,000 events, that is over 2 bytes an event. |
| Sorted hashes, each with its producer | about 3 | Not built. It was to save decoding the other producers of a segment that matches. |
| **A Bloom filter in blocks of 512 bytes** | 2 | Chosen. One read a name, and a checksum for each block, so nothing is kept in memory. |

The producers turned out to need no index. A block's strings are one stream, and searching that alone rules a producer out.
A segment that has the sandbox takes about 18 ms, over half of it to read and open the file. On 27 million events the catalogs
took 0.18 bytes an event.

## A weaker check, knowingly

What a search leaves out used to be tallied from its decoded events. Now it is what the leader wrote that the entry adds,
less what is sent. A missing or repeated entry, or an event changed on the way, still fails the manifest. A replica that
rebuilt a sent event wrongly would no longer fail it; packing compares every entry byte for byte, and the file has a checksum.
A read with no filter still checks everything.

That last sentence was at first untrue. `read --window` had begun to send its window as a filter of times, so the reader
took the replica's word for that window too. With a replica made to hide events, it printed "Wrote 0 events. The window matches
its manifest: 4 events". Now the reader believes no tally of what was left out of a window that it asked for whole. For a tenant
or sandbox, the old check would need every producer of the entry decoded, which is the cost that the catalog removed. It also
never noticed a wanted event that was left out, nor a wrong amount, as the digest covers neither.

## Scans take turns

Limiting how many scans are admitted had not limited their work. Now they share turns on half the cores, at most four, and a waiting stream sends
heartbeats so that its reader stays. Queries, pages at the log's end and streams that ask for no ids, as a biller's do, take no turn.

## What is left

A search looks at each segment's catalog: 0.5 s for a day's 8,600, when they are cached. So `read --from` first asks the list of windows
where to start. A search of five weeks with no times would open 300,000 small files. A catalog for each shelf would end that, and was not built.
