# CI runs its jobs side by side, in lanes

**Problem.** `.ci/run` took 22 to 32 minutes on 32 cores, and two of four runs failed, each for one intermittent test. Its steps ran in series, with eight packages at a time and two under the race detector, to protect the tests in real time. They still shared every core, one disk and one loopback.

**Choice.** Every package is a job in a network namespace of its own. Seeded tests, lint and the model share 14 cores. Each other job gets three cores to itself, and the process tests get a tmpfs. When the shared lane ends, its cores are divided too, so on two cores the lanes simply run one after the other. A package that `.ci/jobs` does not name gets its own cores and the disk, which is slower but safe.

| Change | Gain |
| --- | --- |
| `clear_shadow_mmap_threshold` in `GORACE` | One reader test went from 107 CPU-seconds to 22 ([bug 3028](bugs/bug-3028-the-race-detector-held-up-a-reader.md)). |
| `testkit.Binary` and `testkit.Release` build once, into the user's cache | Not timed alone. 0.3.0 and 0.4.0 are no longer built. |
| The tracker's seeds run in parallel | Not timed alone. Other seeded tests were left serial, since their lane is full anyway. |
| The longest tests of a package have jobs of their own | Not timed alone. |
| `GOGC=400` in the shared lane | With `-short` on one core, `shipper`, `biller/core`, `host` and `consensus` each took 18 to 22% less time. One run each. |

**Options that were left.**

- Two cores for each job would fit more jobs. But the black-box check wants three, and starved tests were a fifth of the intermittent failures.
- Splitting a package by every Nth test needs no names, but two long tests can then fall together when one is added.
- A variable with each binary's path would need a second way for a plain `go test`. `go build -o` already leaves an up-to-date file alone.

**What went wrong.** On a tmpfs a volume is half written so briefly that `TestP1DisksFillWhileVolumesAreWritten` missed it for a minute. It and its neighbour stay on the disk. Three labs started their children with no `PLIMSOLL_` variable, so those refused the tmpfs.

**Time.** A run took 17 minutes on a machine where other work took over half of the 32 cores, and 19 jobs failed. It used 14,000 CPU-seconds, which is 7.3 minutes of 32 cores. On the nearly quiet machine, with its tools installed, the first run that passed took 745 s, of which 102 were building. So the goal of 10 minutes is missed. The longest jobs were `internal/biller/core` (519 s), `host` under the detector (414) and `kittest` (406), and `hosttest` did not start until 552 s.

**A starved lane still fails.** With the machine's load near 250, four jobs failed on time limits and counts of elections, and each passed on three quiet cores. The lanes protect a test only from CI's other jobs.

**The black-box job runs alone.** On three cores of its own it failed in one of three whole runs: its proxy stood still 20 times, and grants then moved events of a healthy host. It now runs last, on every core, with the same seed, load and rules. That adds about two minutes.

**The shared lane's tail.** In a run of 688 s, `internal/biller/core` ran until 423 s, and every other job of its lane had ended by 300 s. Its tests run in series, so 14 cores waited for a few. It is now two jobs, with no more jobs at a time than before. `hosttest` and four other jobs also start earlier. A replay of that run's times in the new order ends the lanes at 512 to 524 s in place of 568, so the whole should take about 640 s. The goal of 600 s would need the black-box job beside the others, and its cores must not get busier.

**The simulator's tests run three at a time.** Six at a time took 238 CPU-seconds, about 70% of their three cores on average. In repeats of all the process tests on cores that had two or three times CI's load, nine of eleven failures were the simulator's. Beside bugs 4220 and 4221, those were figures that a starved run misses: a close within 8 s, or 80% of rows on time. Their limits are unchanged. The job then took 192 s in place of 117, which adds about 8 s to the whole.

**Failures under overload that are not fixed.** Each was seen once or twice, on cores with several times CI's load.

| Test | What happened |
| --- | --- |
| `sim`, six tests | A figure missed its limit, or a fault came too late to have its effect. In `TestHostsDropOutOfTheirReturn` the watermark also stood for 15 s, and we do not know why. |
| `sim`, on several machines | The machines chose different followers, so none was destroyed. With four copies of both such tests on three cores, no replica answered for a minute. |
| `jointest`, 200 hosts | The cell fell a minute behind. The test passes on two cores. |
| `kittest`, a story with faults | Amounts were exact, but 54 ms were listed as `unwatched`, after agents had taken over 5 s to start. Rule 13 lists a run whose stop comes that late, but eight runs with such delays did not repeat it. |
