# Where an append over HTTP spends its time

Single requests from 64 clients gave 16,000 a second against a goal of 20,000, and one client with
batches of 1,000 gave half of its goal of 300,000 events.

## Single requests

The same requests inside one process gave 47,000 a second, so the work itself was not the limit. Every
append of a commit took the writer's lock in turn, only to learn that the sync was done, and the next
sync waited behind that chain of wake-ups. Now the first append of a commit waits for the writer and
wakes the others together. If it fails or gives up, each finds its result in the old way. In three
alternating runs on an idle machine, 18,000 to 19,000 a second became 28,000 to 31,000.

## Batches

With one client nothing overlaps. Timers in the agent gave, for a batch of 1,000 with ids, about 1.5 ms
to read and parse, 0.55 to number, 0.45 to encode, 0.8 to write and sync, and 0.25 to reply.
Parsing was the largest part, so we tried two ways to cut it (`go test ./internal/agent/decode -bench Request`,
three alternating runs on a busy machine):

| Parser | Thousand events a second |
| --- | --- |
| The library's tokenizer, with a cache of strings | 690 to 750 |
| The same, with repeated names found by a bit set, and strings copied into shared chunks | 870 to 1,050 |
| A scanner of our own, which guesses each name from the last event (commit `84bd62d`) | 1,490 to 1,890 |

The second stayed. The scanner was 300 lines on the path by which all usage arrives, which we would
have to keep right, and on a real agent it did not reach the goal either: 209,000 to 222,000 events a
second, from 165,000 to 195,000. Four clients pass the goal with any of the three.

A profile of the real agent found what the parser's benchmark could not: the tokenizer asks for a few
kilobytes at a time, and reading the body was a tenth of the agent's time. Long bodies are now buffered.

One client gained little until parsing was [spread over cores](53-cutting-json.md). Five alternating pairs on four busy cores gave medians of 207,000
and 229,000. Three on the idle machine gave 191,000 to 230,000 before and 170,000 to 226,000 after.

`append` spent 30% of its own time parsing a result for each event, only to count them. It now asks for the counts.

## An idle agent

Cut off, an agent does little but dial, and used 0.62 to 0.66% of a core with a pause of up to 200 ms.
One processor in place of four made no difference when the far end hung up. Letting the pause grow to
320 ms, after about two seconds of failures, gave 0.40 to 0.44%. An election is over before that, and
after a long outage a host returns at most 120 ms later.
