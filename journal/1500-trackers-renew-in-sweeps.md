# Trackers renew in sweeps

Each sandbox had its own turn, a third of a lease after its take. So a tracker appended at nearly every tick of 50 ms, and under `--ack landed` each append is a message. 7,500 such hosts would send twice what a leader can read. No workload showed this, since none ran a tracker.

**Choice.** A tracker groups its sandboxes in *sweeps* of up to 1,000, and asks about a sweep at one moment. `tracker/sweeps.go` has the four rules, and the Python and TypeScript clients follow them too. A turn only ever comes earlier than it did.

`workloads/trackers.yaml` under TLS, one run each on three shared cores:

| | A turn for each sandbox | Sweeps |
| --- | --- | --- |
| Messages with events, for each host and second | 16.6 | 0.23 |
| All messages | 16.8 | 4.3 |
| Bytes an event on a replica | 190 | 69 |
| CPU-seconds of the replicas; of the hosts | 34; 77 | 27; 42 |
| Events | 360,000 | 405,000 |

What is left is heartbeats at the cell's pace. That is 4 a second with 300 hosts, and should be about 1 with 15,000, which we have not run with trackers.

**Costs.** A sandbox's first renew comes half a period sooner on average, so each life has half a renew more. The extra events above are that, once for all 60,000 sandboxes. A daemon whose `Alive` suddenly takes over two periods for all sandboxes together delays the last renew past its lease, where it took three before. No bill changes, since a tracked event covers up to the next whatever the lease.

| Rejected | Why |
| --- | --- |
| One sweep for all | With 100,000 sandboxes, the last of 100 appends misses the journal's grace by seconds, and its renews are moved. |
| One answer for a whole sweep | The same happens if `Alive` takes 20 ms. So answers are handed in every 100 ms, and the rest are dated afresh. |
| Filling the latest sweep as each one runs | With 1,001 sandboxes, every sweep has 1,000, and the renews double. |
| A random shortening of every period | It adds a tenth to the renews for good. One offset for each new sweep does as well. |
| A random number in the Go tracker | We tried it. A test on a fake clock then bills another time in each run, ours and a user's alike. The offset comes from the clock's microseconds instead. |
