# 2390: the full-size return under other windows and faults

**The questions.** [2190](2190-the-return-and-the-tail-at-full-size.md) ran `fleet-return` only with windows of 10 s, a standby, and kills. Do bills go on, and stay right, under the default hourly windows in each closing mode? With a biller that freezes in the return, or has no standby? With many times the tenants and lines, and a distant database? One machine holds at most a quarter of that return.

`big-fleet` has never passed its check, and has run neither with the quota of late events nor with [repeated definitions](bugs/bug-5440-a-damaged-definition-loses-intact-events.md). Does it keep every promise with them, and does its return still end? Its 100,000 hosts need over a hundred machines.

## The return

Each column is one run of `fleet-return` on the 64 machines of 2190, by its command, for 150 s. The first three are of `b6ee2073`, and the last of `0965892a`. The hourly runs had a backlog that began on the hour, and the hosts returned at 30 s.

| | Hourly, at the cutoff | Hourly, by waiting | 10 s, at the cutoff, no standby | Hourly, at the cutoff |
| --- | --- | --- | --- | --- |
| Seed | 71001 | 71003 | 71004 | 71005 |
| The hour ends | At 120 s | At 120 s | | At 40 s, in the return |
| Faults in the return | A leader froze for 10 s, and the biller for 25 | The same | A leader was cut off for 10 s, and 20 returning hosts for 20. The biller was killed for 2. | None |
| The return has landed | 34 s | 16 s | 37 s | 23 s |
| It is billed | With the hour | 21 s | 41 s | Three fifths with the hour |
| The slowest live close | 0.56 s, with the biller that had frozen killed | 1.5 s, with the leader killed | **10.2 s**, with the restart | 2.3 s |
| The biller's memory | 2.2 GiB | 3.2 GiB | 2.4 GiB | 2.3 GiB |
| Verdict | Every promise was kept. | Every promise was kept. | Every promise was kept. | No violation, but the totals were not checked, as the next hour was not awaited. |

So hourly windows are the easy case: 6 windows take adjustments, and not 2,160. The restarted biller had loaded its state in 1 s, and spent the rest on the late events that had landed since its checkpoint.

## A hundred times the tenants

The same return at the cutoff, with 500,000 tenants, three dimensions, two sizes, a fifth of the events meters, and PostgreSQL 20 ms away (`b6ee2073`, seed 71002). The biller was frozen at 55 s, and the standby led from then on, across a link of about 100 MB/s. **I stopped the run after 270 s, so it has no verdict.**

- Every window closed. A window had 280,000 rows, and about a million adjustments for its 6 million late events. Staging those took 2.3 to 5 s.
- The return's first window had no quota, took 47 million late events, and closed 9 s late. That of the takeover closed 15 s late.
- **The return would have taken half an hour:** each window proved two more minutes of the six hours. The quota keeps a close to a few seconds, and adjustments are staged only at the close, so the link was idle for seven tenths of the time. Staging them as they arise would gain about three times. Waiting was not run, and has as many lines to write.
- Both billers stayed under 3 GiB.

## A hundred thousand hosts

`big-fleet` ran at `b3804d66` with seed 71006, on 142 machines with 624 cores. The fixed job of 2190 was not repeated; hashing 1.5 GB took the billers' machines 3.7 and 3.1 s. **I ended the run three minutes after its load, since its return would have outlasted the simulator's patience. So it has no verdict.**

- Under load, windows closed 4 to 21 s late, and half of them within 7 s. Both billers were over their 8 GiB.
- **The return is over twice as slow as before the quota.** A window of 30 s took 2 to 9 million late events, where it had taken 11. After 9 minutes two fifths of the backlog were left; the whole had taken 295 s. Every close takes over 3 s here for other reasons, so [the quota](2221-a-quota-of-late-events.md) is always at its least.
- **The takeover closed its window 37 s late.** The window waited for the standby to save its state. That took 31 s beside the next window's billing and across a link of about 100 MB/s, where a leader's save took 9 to 12 s. Why it was so slow is not traced: it may have queued behind the history that the standby had gathered. The earlier run's takeover came after its return, and took 3.8 s.
- After the load, ten million sandboxes lapsed and the return slowed further: [bug 6160](bugs/bug-6160-a-large-archive-slows-a-return.md).

## Ten million sandboxes

**The question.** Do repeated definitions cost `big-bill` its goal, and how late is its close if the biller freezes? Neither has been run at that size.

It ran at `54bcfce3` with seed 71007, on 21 machines with 136 cores, and with a freeze of the biller added at 329.7 s. Hashing 1.5 GB took the billers' machines 3.3 and 4.0 s. Every promise was kept.

| | This run | That of 2190 |
| --- | --- | --- |
| A steady close: the median; the slowest | 1.3; 1.8 s | 1.3; 1.8 s |
| With the biller killed; frozen | 2.5; 2.4 s | 2.2 s; not run |
| CPU-s for a million events: replicas; the biller | 1.2; 1.5 | 0.9; 1.2 |
| Landing, p99 | 0.42 s | 0.3 s |
| The biller's memory | 8.4 GiB | 8.4 GiB |

The close is unchanged. The machines differ, so these two runs cannot say how much of the added CPU is the code's.
