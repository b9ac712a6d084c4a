# What the store costs a return on one machine

**Problem.** `mass-return` was read in 13.3 s where the release took 9.1. Fan-out turns itself on over loopback too, where it can gain nothing, and hashes every block three times. We suspected it.

The simulator can run any release's biller, so we swapped one part at a time. One run each on a quiet 32-core machine, under TLS, with seed 902, at `953e833`:

| Store | Biller | Read, s | Billed, s | Live p99, ms | Store CPU-s a million |
| --- | --- | --- | --- | --- | --- |
| Release | Release | 10.9 | 11.3 | 90 | 0.10 |
| Now | Release | 9.5 | 10.2 | 93 | 0.09 |
| Now, with fan-out forced off | Release | 9.2 | 10.0 | 80 | 0.09 |
| Now | Now | 10.1 | 14.8 | 86 | 0.11 |

The middle two fail the check of the bills, as the release's biller must. The first run on a new machine is usually slow, but these followed four others.

So the loss was [the biller's](209-a-biller-that-keeps-up.md). Fan-out costs 0.3 s at most, which is less than runs differ by, and SHA-256 is 2 to 5% of a replica's profile.
We added no rule for loopback, and kept the strong hash.

## Applying ahead of the leader's disk stays

[One shared disk could not judge it](145-what-gained-nothing.md). We gave the leader alone 40 ms more for each sync (`slow_disk`), with all files on tmpfs, 40 hosts and 5,000 events a second. Seeds 821 to 823, in turn:

| | Landed, p50 in ms | p99 | Close, p50 |
| --- | --- | --- | --- |
| With `applyAhead` | 21, 19, 20 | 43, 34, 36 | 264, 260, 264 |
| Without | 80, 81, 80 | 110, 110, 109 | 261, 264, 264 |

It hides the slow disk from live events altogether. It does not bring a close forward at this delay, since that waits for the hosts' heartbeats. It was not timed on real separate disks.
