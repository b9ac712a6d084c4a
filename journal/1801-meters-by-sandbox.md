# A sandbox's meters are read from the cells

**Problem.** A dispute is about one sandbox, and `--explain` and `by=sandbox` had only its time. The biller adds meters up by tenant and line as it folds them, so its database cannot say whose they were.

| Option | Verdict |
| --- | --- |
| Keep meters with each sandbox's steps | Not built. Three events in five have a meter in the large workloads, so a plain renew would no longer change only its track. The state would grow with every window, and every close would pay for a rare question. |
| A table of meters by window and sandbox | Not built. That is six million more lines in each commit, against 3.5 million in all today. |
| **Read the tenant's events again** | Chosen. It costs a close nothing, and covers months that an earlier release billed. |

The price is that meters by sandbox last only as long as the cells' `--retain`, 35 days by default, and that the command needs the cells. `meters.Read` fails if it cannot find them all: past retention, with a cell missing, or in a window that a recovery has sealed again with other events. It counts an event only if it was due before the tenant's last closed window ends, and at its place. So a tenant's sandboxes add up to its sum as used, apart from amendments.

A meter is not given to a stay. It has its own event's dimensions, and may come from a gateway that never ran the sandbox.

Pages of `by=sandbox` go by the hash of the name, and the cells' logs by time. So the first page reads all the meters, and the biller keeps that one reading for the later pages. Two listings at once push each other's out, and are then slow. A page whose meters cannot be found still has the time, as in 0.5.0, and says why.

The flag was `--store` at first. A config file that several commands share sets that, and `bills` would then have begun to contact cells, or been refused.
