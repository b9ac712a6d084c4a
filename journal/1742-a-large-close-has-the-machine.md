# A large close has the machine and the link

**Problem.** With ten million sandboxes a close took 3.3 to 4.9 s after the watermark on a link of 120 MB/s. The bill is 108 MB. Meanwhile the biller folded the next window's first events, which name every sandbox again, and sent their transcript at 70 MB/s.

**Decision.** Once a large book's last slice is sealed, folding stops until the commit, for 4 s or an eighth of a window at most. During a commit the next window's transcript is not sent, and the state has one stream.

`BenchmarkFleet/six-narrow -sandboxes 10000000`, one run each, on 8 cores of a busy machine that PostgreSQL shared:

| Build | The last slice, s | The commit, s | The close, s |
| --- | --- | --- | --- |
| Nothing yields | 1.0 to 1.8 | 2.0 to 3.2 | 3.3 to 4.9, in six windows |
| The streams yield, and folding stops for 1.5 s | 0.6 to 1.1 | 1.7 to 1.9 | 2.4 to 3.0, in six |
| Folding stops until the commit | 0.5 to 0.6 | 1.3 to 1.7 | 1.9 and 2.5, in two |

**Cost.** Live usage is up to 4 s older during such a close, which `as_of` shows.

## On machines

`big-bill` passed whole for the first time, with a database of about 10 GB and no close that waited for a save. But closes took 2.2 to 7.7 s, and 6.0 s after a kill. That build paused for 1.5 s. Three changes followed, which that run does not measure:

- **The last slices are cut sooner,** at three fifths of the way to the end and not two thirds. A slice of 7.5 s was still being billed when the window ended. With 7 million sandboxes on 4 cores, one run each, closes went from 2.3, 1.5 and 3.7 s to 2.1, 1.6 and 3.0 s, which is within the noise.
- **A new standby waits for the leader's next save** if the transcript is long. A restarted one took 62 s to load and replay, and never caught up.
- **A save reuses its buffers.** Growing them was 26% of its CPU.

A second run had those changes. The first three windows were held by a host's machine. The leader then closed in 2.4, 2.9 and 7.4 s. After its kill, the standby, on a slower machine, took 9.1, 12.5, 7.8 (at the cutoff), 4.6, 5.2 and 3.9 s. The restarted biller stayed 36 to 45 s behind. On our own machine that build's six closes took 2.0 to 2.4 s.

**A save seems still to slow the next close,** though that close does not wait for it. PostgreSQL's log shows a burst of writing in the windows of the 7.4 and the 12.5. The second began after a close that was 9 s late, and lasted into the next close. The billers did not log their saves, so this is an inference. They now log a large one. Putting off the first save after a takeover by a window has not been tried.

## What stands between this and 2 s

The watermark takes 0.5 s, the last slice and its lines 0.5, dealing and hashing the rows 0.1, and the pages 0.9 on this link. With no limit on the link a commit took 0.94 s and only 2.2 s of the biller's CPU, so it waits for the server, probably for its log.

- **Staging each stripe as it is finished** was not built. A sheet's 256 tenants lie in all 64 stripes, since a stripe goes by the biller's own numbers and a sheet by the database's. Aligning them would gain the 0.35 s of finishing the lines.
- **Writing the bill ahead, and then only its changes** would gain most of the 0.9 s, but every reader and view would have to add two parts.
