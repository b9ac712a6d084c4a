# The read path keeps no tables

## The problem

A page needs the watermark at its own cursor, and a sealed window needs a manifest that never
changes. Both could come from tables beside the log, but those grow with retention (35 days of
one-second windows is 3 million rows) and must be checkpointed, copied and repaired.

## What we do

Each entry records the watermark before and after it, and the windows it seals. So a page's
watermark is in the entry that the page stopped at, and a manifest is found by binary search for
the first entry whose watermark reaches the window's end. The price is about 30 reads of the log
for each manifest query. A streaming reader pays nothing, as manifests arrive with the entries.
We did not build the tables, so there is no measurement of the two side by side.

The Go reader gets entries as they are stored and decodes them itself. The generated protobuf code
copies every block, so entries and frames are parsed by hand, and fuzzed against the generated code.

## What the first measurement showed

`go test ./reader -run '^$' -bench .` on the baseline's row blocks, 32,768 events to a block,
in million events a second on 32 shared cores. Events have ids unless it says otherwise.

| Reader | Row blocks | Column blocks, on a much busier machine |
| --- | --- | --- |
| Go, 8 decoders, without ids | 22.8 | 635 |
| Go, 8 decoders | 11.5 | 113 |
| JSON pages of 1,000 | 0.056 | 1.2 |
| JSON pages of 10,000 | 0.37 | 2.4 |

Small JSON pages were the surprise: each decodes the whole block that it cuts, so paging through
one block decoded it 33 times. We planned a cache of decoded blocks, then measured with column
blocks first. Decoding was then 13% of the profile at 10,000 events a page, so the cache was not built.

## Silence is not enough to fail over

The first plan was a heartbeat, with the reader leaving after 500 ms of silence. On paper it
failed in three ways, and each now has a test in `reader/stream_test.go`.

- A replica that is cut off from its peers goes on sending heartbeats, and looks like an idle cell.
  So after 150 ms with no entry it must confirm the end of the log with a majority, or end the stream.
- A replica that applies slowly is never idle. So it also checks each second that it can catch up.
- On a link where one frame takes over 500 ms, the reader would leave every replica for ever. So
  the allowance doubles after an attempt that brought nothing, and then follows the time a frame takes.

## Searching packed segments

`read --tenant` first filtered in the client. Once live traffic was packed, that meant rebuilding
every small batch only to throw it away: 1.3 million events a second on one core, or over two minutes
for a cell's hour. The replica now looks at the shapes in the packed blocks, and puts a bare count in
place of each batch that has no match, so cursors hold. That gave 5 to 6 million. An index
[came later](223-a-catalog-for-each-segment.md), and changed how the tally below is made.

At first that left a filtered window unchecked, so the history behind a disputed bill was the one
export that could be short without saying so. Sending the whole window would check it at the cost
of the gain above. A tally for each tenant in the manifest would put thousands of rows in every
sealing entry, and would not help `--sandbox`. Instead the replica tallies the batches that it leaves
out, from their decoded events, and the reader adds that to what it received. A missing or repeated
entry then fails the manifest as it does in a full read. The filter itself is trusted, as it would be in the client.
