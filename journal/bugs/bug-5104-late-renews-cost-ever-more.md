# Bug 5104: late renews cost more and more

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Under a steady load, a renew that was reported 10 s late cost 10 µs at first, and 48 µs after four minutes.

**Cause.** An event before a sandbox's `Horizon` needs the steps that it has put away. That began at the sandbox's first slice and never fell, and steps were put away by the slice's end. So each event of a host that stayed behind recalled and judged the whole past.

**Fix.** A sandbox that has all its steps lowers its `Horizon` to its last event. One whose last event is late puts steps away by that event.

**Figures.** CPU for each event of 20 hosts that were passed for half an hour, in one run each on four cores of a busy machine. The hashes of all rows and adjustments were equal.

| Each host's backlog in a slice | Before, ns | After, ns | Awaited, ns |
| --- | --- | --- | --- |
| 10,000 events | 1,577 | 324 | 307 |
| 2,000 events | 13,439 | 1,055 | 459 |

**Tried.** Joining late renews into one step saved no time after that: 566 ns an event against 542. Clearing the `Horizon` altogether would have added four bytes to every new sandbox, which stores it as a difference.

**Test.** `TestBug5104EventsThatAreAlwaysLateNeedNothingOfTheirSandboxsPast`. `BenchmarkLate` has the costs, and a hash of all rows.
