# Bug 6107: the black-box scenario `leaving` failed a product that was right

**Area.** tests

**Found by** a model-run `python3 -m blackbox leaving --seed 147200`, which CI does not run.

**Showed, and the causes.** Each was traced in the records of a run.

| The complaint | What had happened |
| --- | --- |
| H12, appends with no store | The probe sent stops with no time for a sandbox that never existed, on a host that it had damaged and rebooted. The manual says that such a stop gets 400, whether or not the store is up. |
| An event is guessed on a sound host | After damage, a renew came before its claim, and was rightly marked. The judge took a wake of the next epoch for its take, since that had a lower `seq`. |
| `down` is not when the host went down | The writer outlives a pretended reboot. It dated a renew 2 ms into the outage, which the journal marked and took for a later sign of life. The judge allowed that only for an event that was sent before the reboot. |

**Fix.** On a damaged host the probe claims its sandbox first, and still wants 200 for both appends. The judge orders events by epoch and `seq`. It takes a marked event from within the outage for a sign of life.

**Cost.** None. The product is unchanged.

**Test.** The scenario passes with that seed, and catches its 14 planted faults.
