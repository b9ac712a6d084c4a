# A biller takes packed blocks as they are

## The problem

Packing joins each producer's small batches into one block. A reader had them cut apart and encoded again, only so that
they came in commit order, at about a million events a second. A biller needs only each producer's order.

## What we do

A stream that is `Joined` gets a packed segment as one page: the stored blocks, and then the segment's entries without their
batches. No cursor is given out inside it. Part of a segment is decoded and cut into large blocks instead.

Drawing on every replica, which speeds a backlog, is wrong here: each ends its segments elsewhere, so every piece would be a part.

## Wrong guesses

- We capped a page at 16 MiB. Real segments packed to 15 MB on average, so the larger ones were halved and encoded again, which took a third of the replica's time.
- Ids were cut after the page was put together, so they were copied three times first. Cutting before took the replicas from 3.7 to 2.7 CPU-s for 27 million events.
- We took the stream for the biller's whole cost. On a log with moved events in nearly every one-second window, a new biller
  closed 430 windows in ten minutes. For each window it read the renews around those events again, and as they were of several
  hosts, with no filter: a spread of rebuilt batches, cancelled as soon as it had found them.
- Asking for one host at a time was at first no better, at 92 windows in 45 s. A search filled its frame for 150 ms, which by then was many
  segments. It now ends the frame when it has found something, and the same biller closed 362 windows in 30 s.
- Ending each reread at its last renew's time gained nothing: during a stall it skips ahead to the returning host's backlog, and opens that.
  Starting a search with small reads showed no gain either. Neither was kept.
- A replica learnt that a reader had gone only when a send failed. Watching the connection took a reread from about 48 ms of its CPU to 29, in one run each on a saturated machine.

Those rereads, three or four for each window and one after another, were most of the time that such a biller took to catch up, until it [kept the overtaken renews](247-what-a-late-event-overtakes.md).
