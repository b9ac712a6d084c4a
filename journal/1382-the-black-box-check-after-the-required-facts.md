# The black-box check after the required facts

Of 34 scenarios, 15 have run since the contracts of 0.6.0 landed, with data in memory. Nine passed: `brief`, `daemons`, `recover`, `rolling`, `rolling-packed`, `small-steps`, `trackers`, `visit` and `authority`, though the last ran before the trackers changed. `upgrade-recover` failed while the checker's proxy stood still for most of the run, and then passed on the same seed.

Five failed on the final code. They ran at once with two others, with `--seed 7300`.

| Scenario | Failure | What is known |
| --- | --- | --- |
| `calm`, `consumers`, `consumers-billers` | Grants moved events of healthy hosts | The printed examples of all three fall in the same 20 s, and each run's proxy stood still at some time. So the machine was probably slow. Not proven. |
| `standby` | Three takeovers took 4.7 to 17 s to close, against 4 | They fall in the same 40 s, when a commit took 1 to 4.6 s, and later it took 0.2. It had failed twice before on saturated cores, and release 0.5.0 failed once at 4.3 s. A regression is not ruled out. |
| `consumers` | Stripe lacked the last windows | Delivery was 90 s behind under faults. The cause was not traced. |
| `consumers-billers` | No open sum of usage was compared | Not traced |
| `calm` | One of 55 planted faults was missed: a window that closes 5 s early | Not traced |
| `leaving` | 56 events were marked `guessed` | The printed ones have `down`. That is probably the new mark for an agent that was stopped before its machine, which the checker does not know yet. |

No run reported a lost or doubled event, or a wrong total in the bills.

**The checker became weaker in two places.** A tenant that runs through a pretended reboot is compared with `rules/`, and no longer with what ran. After damage, any renew with no take may be marked, where the manual allows only the first. And one rule was fitted to the biller where the manual was silent: a renew that first gives an empty set of terms counts as a resize.
