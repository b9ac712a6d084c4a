# Parsing one request on several cores

With one client nothing overlaps, and parsing was over a third of a request. A [parser of our own](14-appends-over-http.md) had been
tried and removed. That left using the library's on more cores, which needs to know where events end before they are parsed.

## Guess the cuts

Cutting at newlines would leave out arrays, and so batches of CloudEvents. A scan that tracks strings and depth is half a parser. So the
cut is a guess: the first `}{` or `},{` after each quarter of a 512 KiB window. The guess needs no other check, since a piece that starts
between two events and is valid by itself must end between two. From the first piece that is not valid, one decoder reads on as before, and it alone
words mistakes. The tests and the fuzzer compare both ways, error text included.

The agent has one window, and a request takes it only if it is free. Several clients keep the cores busy anyway, and a window each would add
16 MiB. The agent's peak in `bench/interfaces` went from 47 to 48 MiB.

## What it took

`go test ./internal/agent/decode -run '^$' -bench Request`, on four busy cores:

| Step | Thousand events a second |
| --- | --- |
| One decoder | 720 to 830 |
| Four pieces | 980 |
| With their decoders and outputs on separate cache lines | 1,150 |
| With a packed list that starts a new chunk, where it used to copy itself to grow | 1,670 |

A table of the usual field names, to spare copying them, gained nothing and went.

On a real agent with ids, in thousand events a second. The disk was shared, and single runs differed by a factor of two.

| Medians of alternating pairs | Before | After |
| --- | --- | --- |
| One client of 1,000; four pairs | 339 | 399 |
| The same in a busier hour; six pairs | 243 | 302 |
| `append`; those six pairs | 222 | 330 |

The reply's text is now also reused between results, and goes out in one write. What remains is in turn by nature: numbering, encoding, the sync and the reply.
Single requests did not change. They gave 10,000 to 47,000 a second as the machine's load varied, and parsing is under a tenth of the agent's time on them.
