# Bug 2115: two tests assumed the order of a race

**Found by** a model that ran the race detector's tests on a saturated machine.

| Test | Cause | It now requires |
| --- | --- | --- |
| `TestStandbyThatRetentionHasPassedGoesOnFromItsRivalsCommit` | It counted three reads. A standby that notices its rival's commits in time skips the second, from the oldest event. A pause of 2 s showed that every time. | The first read is at an expired cursor, and a later one at the rival's. The bills are checked as before. |
| `TestHostsCannotTakeEveryConnection` | It dialled as soon as it had read a refusal. By reading, a starved replica had yet to close the last few refused connections, and so had no place. | The replica closes each refused connection, and then takes the next. |

The product was right in both, and the fix costs nothing.
