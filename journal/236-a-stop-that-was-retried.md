# A stop that was retried

[The audit](155-the-audit-keeps-the-truth.md) billed one sandbox for 23.2 s of 25.6. Its host's agent had been down, so the daemon's retries reached the journal in any order.
The reap of the name's first life was saved after the claim of its third. Rule 5 takes a later stop that is placed before an event for that event's own, dated by a clock that stepped back. So the claim covered nothing until it was repeated.

The audit already excused this when the stop was the host's last, since a zombie's word and a reused name leave the same events. Here a whole life lay between.

| Option | Against it |
| --- | --- |
| Excuse it in the audit | The events do show what ran. |
| Let a repeated claim prove the time before it | [Rejected before](100-stays.md): it charges the gap after a zombie. It also leaves a claim that another host reaps. |
| Count only the last stop before the event | A reap that is dated before an earlier life of the name would no longer void its own claim, which is then charged a lease. |
| **Count the last stop that ended a stay, and any that ended none** | A stop that a clock has misplaced always leaves one stop with no stay, so that case stands. |

The first three were rejected on paper. On the audit's record the rules now give 25.7 s, which is within its skew. Four worked examples hold both sides.
