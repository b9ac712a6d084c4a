# The black-box check on too few cores

**Problem.** Five scenarios had failed when seven ran at once ([1382](1382-the-black-box-check-after-the-required-facts.md)). Each ran again alone, with the same seed and code, on three or four cores of a shared machine.

| Scenario | Alone | At fault |
| --- | --- | --- |
| `standby` | Passed. Its slowest close took 3.4 s, against 4. | The machine |
| `calm` | Passed | The machine, and one planted fault. That moved a sighting of a closed window back by 5 s, which is not early if the watcher was over 5 s late. It now goes just before the last query that found the window unsealed. |
| `consumers` | Passed | The machine |
| `consumers-billers` | Passed, with only 2 open sums compared | The machine. An empty commit took 6 s, so the billers were loading their state for half of the requests. |
| `leaving` | Failed | The checker. It did not know the marks after a reboot, or that `down` is no earlier than the sandbox's last event, which may be dated ahead. The manual had left that out. |

"The machine" means that the failure did not come again. Release 0.5.0 was not run.

**Three cores are too few, and the check could not tell.** On three, `leaving` kept its proxy's thread waiting for a core for 72% of the time, which adds tens of milliseconds to each hop. The check noticed only single pauses of over 0.5 s, and `consumers-billers` had none.

**Choice.** A scenario gets six cores, which is an estimate: on four, `leaving` was still short for 20 s. The check reads its proxy's wait for a core from the kernel, and notes each 5 s in which that was over half. A run with such a note or a pause has no verdict if it broke only time limits, or gave up a wait for most of which it was short. That still exits 1, and excuses nothing. Any other violation fails, since slow links must never cause one.

Taking the waits off each limit, as is done for pauses, would have let a starved run pass.

**What went wrong.** At first any shortage withheld the verdict on a wait that was given up. The next run had a real cause: the biller had begun to pipeline its COMMIT, which the proxy's trap did not know, so `brief` waited 90 s for one. The proxy now holds back a pipeline from its COMMIT on.
