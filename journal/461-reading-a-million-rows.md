# Reading a million rows of bills

Followers must get a million rows in well under 10 s, and must not delay a close. The figures are single runs of `go test ./internal/biller/billstream -run '^$' -bench . -benchtime 1x`, on four cores of a busy Xeon that also ran PostgreSQL and the HTTP client. A proxy put PostgreSQL 7 ms away.

## Speed

Seconds for a million tenants with one line each, as SQLite / PostgreSQL:

| After | Pages of 10,000 | Pages of 50,000 | HTTP, to the Go reader |
| --- | --- | --- | --- |
| The first version | 7.7 / 15.2 | 6.5 / 8.3 | 22.2 / 29.0 |
| Lines cut at their commas; the reader fetches ahead, and decodes on several cores | – / 16.4 | – | – / 14.3 |
| Walks of indexes, and fewer round trips | 3.6 / 9.1 | 3.2 / 4.7 | 11.7 / 13.9 |
| No search for repeated JSON names; buffers reused | – | – | 9.0 / – |

One tenant with a million lines takes 1.8 / 2.3 s, or 5.3 / 6.5 s over HTTP. 5,000 windows of 200 rows take 3.6 / 5.2 s in large pages, and 4.5 / 10.6 s in the default ones. The live heap is 30 to 100 MB with default pages, and up to 210 MB with large ones.

Faster decoding gained nothing on PostgreSQL at first. `EXPLAIN ANALYZE` showed why: the server has no statistics of a window that has just closed, so each query read and sorted all the window's remaining sheets, in 40 to 60 ms. A snapshot now turns off the other plans. What remains is about eight round trips for each page, so `bills --follow` and the Go reader ask for large pages. Over HTTP, the client's JSON decoding is the largest single cost.

## Closes beside followers

The biller builds one page at a time, on half its cores and on two connections that are added to its pool. A slow follower holds only its page's text. When such texts fill a 32nd of `--memory`, new pages have 100 lines. Making followers wait for that memory would let the slow ones stop the others.

Milliseconds to commit 200,000 rows, in two runs each, while 100 followers ask for the largest page without a pause:

| | SQLite | PostgreSQL |
| --- | --- | --- |
| No follower | 344 to 394 | 287 to 324 |
| No page begins during a close | 419, 425 | 379, 402 |
| No stage of a page begins during a close | 392, 424 | 331, 345 |

The stage that is under way still finishes, so the cost is not zero. A close that takes over 5 s counts as stuck, and pages go on beside it.
