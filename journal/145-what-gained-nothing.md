# Four mechanisms that had never shown a gain

Each was added during work on the return, and kept although its own entry said that the wait stayed or the rate did not move
([33](33-leader-disk.md), [34](34-pacing.md), [35](35-the-start-of-a-return.md)). A review counted twelve controls on one flow, so we took each out in turn.

The workload is `mass-return-ids` under TLS, with `return_at: 100ms` and `duration: 5s`, so that every live event falls inside the return. Commit 81cd1ec and a
one-line edit for each row; 32 cores, one disk, journals on tmpfs; six seeds, with the five builds in random order for each. The checker passed in all 30 runs.

| Without | Landed and read, s: median (range) | Live p50, ms | Live p99, ms: median (range) |
| --- | --- | --- | --- |
| Nothing | 7.2 (6.1 to 13.1) | 24 | 387 (173 to 2,212) |
| `surge`: eight times the processors once all are busy, in place of twice | 6.7 (6.3 to 14.1) | 22 | 229 (148 to 408) |
| `quickBeat`: a 10 ms beat while backlog lands | 6.6 (6.1 to 7.2) | 31 | 223 (179 to 270) |
| `takeLogged`: syncing what is appended while more is copied | 6.8 (6.3 to 7.3) | 23 | 219 (150 to 338) |
| `applyAhead`: applying what the followers have synced before the leader has | 6.7 (6.5 to 7.7) | 22 | 212 (153 to 281) |

The first row is not really worse. The virtual machine waited for its cores in the first four rounds, and that fell mostly on this build. In the two quiet rounds all five took
6.1 to 6.8 s, with a p99 of 166 to 270 ms.

- **`surge` and `takeLogged` are gone.** Nothing tells them from noise. `takeLogged` also cost two counters on every queued write, and two planted bugs that can no longer be written.
- **`quickBeat` is gone.** It does take 8 ms off the median. But the goal is the p99, which it does not move, and it doubles the leader's messages when the leader is busiest. Commit 81cd1ec has all three.
- **`applyAhead` stays for now.** With all replicas on one disk the leader's is never the slow one, so this run cannot judge it. [A later one did](214-what-the-store-costs-a-return.md#applying-ahead-of-the-leaders-disk-stays).

The wrong guess was ours again: we expected the p99 within a return to be near the 65 ms that was measured without TLS. Under TLS it is three times that with or without any of these.
