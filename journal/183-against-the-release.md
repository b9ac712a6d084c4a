# Against the release, after the large changes

Stays in the biller, names for events, grants and fan-out had each been timed alone, mostly on a busy machine. This is the first comparison of all of them with the release, on an idle one.
`df6ceb0` and `4b87019` took turns, each with its own simulator, under TLS and with journals on tmpfs. [Performance](341-the-figures-of-three-releases.md) has the shortened workloads. All 18 runs passed the checker.

| Seeds 73301, 73302, 73303 | `4b87019` | `df6ceb0` |
| --- | --- | --- |
| `mass-return`: billed, s | 11.0, 9.9, 9.2 | 14.0, 12.9, 14.3 |
| Read, s | 10.7, 9.1, 8.8 | 13.3, 12.2, 13.7 |
| Live p50; p99, ms | 25, 24, 23; 137, 67, 73 | 34, 32, 35; 114, 115, 113 |
| `mass-return-ids`: billed, s | 8.5, 9.1, 8.5 | 10.0, 11.7, 13.6 |
| Read, s | 8.2, 8.8, 8.2 | 9.8, 9.4, 11.0 |
| Live p50; p99, ms | 23, 23, 23; 135, 253, 212 | 32, 32, 35; 144, 107, 195 |
| `failover`: slowest steady close, ms | 408, 399, 406 | 487, 494, 502 |
| Slowest close, ms | 922, 926, 893 | 1,139, 1,655, 1,303 |
| Longest stall, ms | 922, 923, 884 | 827, 943, 941 |
| Store CPU-s a million | 31.0, 30.7, 30.9 | 33.2, 36.0, 35.3 |
| Bytes an event after 28 s, much of it not yet packed | 55, 56, 45 | 85, 108, 86 |
| Core-seconds that the virtual machine waited for its host | 9, 16, 4 | 7, 2, 37 |

Nearly everything is slower, and we did not profile why. What is known:

- [Stays](101-slices-and-adjustments.md) cost the biller more CPU. But reading is slower too, and these runs cannot say whether that is only the shared cores.
- The live median rose by about the 8 ms that [the quicker beat](145-what-gained-nothing.md) had taken off.
- [Asking a second replica for names](146-asking-for-names.md) levelled the slowest close with 12 hosts. With 333 it still ends 0.3 to 0.7 s after the longest stall, where the release's ends with it.
- Fewer bytes seem to be packed by the end of `failover`. A run this short says nothing of bytes at rest.

The third round had no time left for the interfaces, so those have two runs, and none of the release.

## The real hour

Seconds from the hour's end to its commit. A star marks a run that failed because the biller was not level 20 s before the end; no run had a wrong bill.

| Simulations at once on 32 cores | Database | New biller | Released biller |
| --- | --- | --- | --- |
| Six (e923cc1; medians, with the worst; all but one of 18 starred) | SQLite | 4.4 (8.5) | 15.4 (15.5) |
| | PostgreSQL | 3.1 (3.5) | 13.8 (16.6) |
| | PostgreSQL, 7 ms away | 2.0 (3.5) | 147 (150) |
| Three (4d5f45f; seeds 26514, 24446, 13683) | SQLite | 10.5\*, 3.8, 2.7\* | |
| | PostgreSQL, 7 ms away | 7.7\*, 6.6\*, 5.1\* | 55.6, 55.3, 53.7 |
| One (ccc0c84; seeds 62001 to 62003) | PostgreSQL | 1.1, 2.1, 0.9 | |

Twice we ran several at once to save time, and twice it spoiled the figure. We had taken a run to need eight cores, and that three would fit. They used 23 on average, and the new biller
needed 92 to 131 s to bill the backlog, against 31 to 69 s alone and 60 to 96 s for the released one beside it. So the slower return is a cost to the hour as well, after any long stall.
The slowest of the runs alone is the one in which the biller warned that it needed 2,424 MiB.
