# Bug 3960: a large biller was slow to catch up

**Area.** biller

**Showed.** `big-cell` had every replica killed for 12 s. The first window then closed 20 s after its seal, and closes stayed late for a further minute. One slice of 4 s took 10.9 s. In `big-bill`, a restarted standby stayed 36 to 45 s behind until the run ended. No bill was wrong.

**Cause.** A biller catches up only with the CPU that keeping up leaves, and it wasted that in three ways.

- Near its limit of memory, the garbage collector ran almost without a pause. A biller that is behind has longer slices, and so more in memory.
- A biller that read less than a quarter faster than the clock did not count as behind. So it paused its folding for each close, and cut short slices.
- A fold could take all the room for a cell's pages, and then reading waited for it.

The first guess was wrong: hosts that land out of step with each other stay on the fast path. With real hosts at a tenth of `big-cell`, the slice after such an outage took 0.19 s. A slice is slow while the folding competes for its cores: in the benchmark one took 7.7 s beside the folding, and one as long took 2.2 s alone.

**Fix.** [Decision 1930](../1930-a-biller-for-100000-hosts.md) has the changes and their figures. The outage was not run on machines again, so the 10.9 s is explained only by inference.

**Tests.** `TestBug3960CostlyCollectionsAreMadeRarer` and `TestBug3960ABillerThatGainsSlowlyIsBehind` check the two rules. `BenchmarkFleet/outage` shows the catching up.
