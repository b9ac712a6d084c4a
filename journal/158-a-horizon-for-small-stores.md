# A horizon for small stores

## The problem

A [return larger than the store](138-a-return-larger-than-the-store.md) stalled for good. Retention drops a
prefix, and live hosts had put an event of every later window in front of the backlog.

Landing the return oldest first does not help: credit already does that, and the harm is done during the
absence, while the store is nearly empty. So either the middle of the log can be dropped, or late windows
must stay out until their turn.

## The choice

| Option | For | Against |
| --- | --- | --- |
| Strip sealed windows' blocks out of old entries | Delays no event, and assumes no rate | A new stored form, which copying, repair, packing and every read must accept. Registered readers must say which windows they have closed. It deletes data by a new rule. Not built. |
| Hold back whatever is more than `--retain` ahead of the watermark | A store is sized for that much | With an hour's retention and terabytes free, one dead host stops all live events |
| **The same, but only beyond what the free space could take** | It only delays, so it cannot make a bill wrong. At the default retention it does nothing for five weeks. | It must guess how fast the absent hosts save. We allow 32 MiB a second, about thirty cells at their peak. |

The price is that, in such a store, live events wait on their hosts during a long absence. No bill is later
for it, since the absence holds the watermark anyway.

## Four drafts

| Draft | What went wrong |
| --- | --- |
| Hold back by a batch's last window | A quiet host returns with one small block that spans the whole absence. Such a block is now split. |
| Never hold back a host that holds the watermark | A host that has just started keeps its bound still for 3 s, so the quiet host landed everything as a holder. One run of five stalled. A holder now waits too, unless it has queued an event of the oldest window. |
| Let that holder wait for its bound | An early event may be waiting for the credit that the late ones have used. After 5 s they land. |
| Time those 5 s by the head of the queue | Two clones kept each other's bound down, so the head was always a bound that did nothing. One of 8,000 seeds found it. The time is now kept for the producer, over its whole queue. |

The biller had the same fault in small. It noted one cursor for all the pages that it folded together, which
during a return can be the whole store. It now finds the page that begins a window.

## Result

`TestAReturnLargerThanTheStoreDrains` runs three replica processes, a biller and three live hosts, with
`--retain 1s`. It returns 12 MiB into 8 MiB, and checks every window's count and digest. At 254a02c it stalls.
With 180 MiB into 128 MiB, three runs took 46, 42 and 34 s on a very busy machine, of which 12 s is the absence.
The biller registers its position every 5 s, which paces such a return.
