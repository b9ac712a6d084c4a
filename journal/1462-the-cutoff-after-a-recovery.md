# The cutoff after a recovery

**Problem.** Under the watermark, an event of a closed window was billed. Under the cutoff, some were billed in a later window and some not at all. A recovered cell lands both kinds again, in another order.

| Option | Result |
| --- | --- |
| Hosts move the unbilled events up to `TIME`, as they do with `--bills` | Not enough. A host sends what it saw land before the bills are given, so those events land in closed windows, and would never be billed. This is `NAME_RESENT` in `model/cutoff.pml`. |
| The leader gives each resent event its old due time, from the bills | The bills come too late for the same events, and some recoveries have none. |
| The biller goes by epoch and seq | A new epoch changes those, and the event is billed twice (`BY_NAME`). |
| The entry names each resent batch, and the biller looks in its own record | Chosen. It holds with and without `--bills`, and for each database by itself. |

The model also showed that names are needed for every batch until the confirmation, since `--bills` can raise `TIME` after events have landed.

**Moving was worse than not enough.** Suppose that a host returns at 10:20, and a second database that waits for the watermark bills its backlog in place. The database at the cutoff will bill that at 11:00. If the cell is recovered at 10:30 with the latter's bills, the host moves the backlog to `TIME`, and the second database bills it again. So the bills now say from where their windows are incomplete. A host treats its unbilled events there like those of a window that is only sealed. It also no longer takes windows that closed without it for proof of a copy. An agent of 0.5.0 ignores the field. Its events are then moved, which is right for the database at the cutoff, and repeats them for any reader that had them in place.

**A wrong guess.** I first thought that moving a backlog would change its amounts. It does not, as a moved event is charged at its own time.

**What it costs.** The cutoff rests until the watermark is back at `TIME`. So after a recovery, billing waits for every absent host, as it does by default. A database that is rebuilt after a recovery cannot give the same rows for the windows that the survivor lacked, as their due times went with the earlier life.
