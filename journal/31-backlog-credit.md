# Sharing backlog credit

## The problem

When 300 hosts return, the first hour closes only when the last of them has landed it. Their backlogs are uneven: with a Zipf exponent of 0.6, the largest is 30 times the smallest. The leader grants a budget of 24 MiB to the oldest bounds first. The question was how much each host gets.

## What we measured

We drove the real scheduler on a simulated clock: 300 hosts with six hours each, about 4 GB in blocks of 128 KiB, a commit delay of 5 ms, and one live host beside them. The rig is `massReturn` in `internal/store/intake/credit_test.go`. Transit is the time from sending a block to its arrival. The pipeline allows 4 MiB of backlog in flight, so 5.5 s is the least possible total. These are simulated times, and say nothing of a real disk or link.

| Share of each host | Transit | First hour | Total | Most queued |
| --- | --- | --- | --- | --- |
| 256 KiB each | 2 ms | 0.94 s | 5.5 s | 24 MiB |
| | 30 ms | 4.0 s | 21.4 s | 24 MiB |
| By rank: 4 MiB to the oldest bound, then a half, a third, … | 2 ms | 2.0 s | 5.5 s | 25 MiB |
| | 30 ms | 1.6 s | 5.5 s | 24 MiB |
| In proportion to its backlog, from 256 KiB to 4 MiB | 2 ms | 0.94 s | 5.5 s | 25 MiB |
| | 30 ms | 1.0 s | 5.5 s | 24 MiB |

The live host's worst wait was 6 to 8 ms in every run.

An equal share limits the largest host to one share a round trip, and everyone waits for it. We expected that, and so built shares by rank first, reasoning that the host that lags would rise to the top and get the most. That was wrong, and a test failed on it: with 100 hosts, the first hour took 55% of the total. At the start all bounds are alike, so a small host reaches the top as often as a large one, and 4 MiB is hours of its backlog. Those later hours fill the budget, and must land before the large hosts get credit for their first.

A share in proportion to the backlog spans about the same event time on every host, so the bounds rise together. The first hour takes 17 to 18% of the total, against an ideal of a sixth.

A least share of 64 KiB gained under 3% and raised the queue to 38 MiB, since a host with any credit may send a whole block.

## Slow hosts

Credit cannot be taken back, as the bytes may be on their way. Credit that lies unused for 250 ms stops counting against the budget, and its holder gets no more until it sends. A hard limit of 256 MiB on all queues covers the case where they all wake at once.
