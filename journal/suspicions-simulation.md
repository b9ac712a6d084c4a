# Four seeds of the simulation that fail

These seeds of `TestCutoff` are beyond those that CI runs. None has been traced to its end, so each may be a fault of the product or of the check. A seed replays only on the same source: use `88c9090b`. The first two fail at `b6ee2073` too.

| Seed | It fails with | What its story shows |
| --- | --- | --- |
| 2296 | P9: a sandbox has outlived a reboot. | The host lost power while every clock was an hour fast. Its journal then stopped after a failed sync, and the sandbox was listed as running after the next start. |
| 3420, 4030 | P2: an epoch branches with no cause that the check knows. | A host with `--ack landed` waited for a recovery's `--confirm`. It then took a new epoch, as "an event's window closed without it before the cell was recovered". The check may only lack that cause. |
| 3436 | P1: a retry is saved again. | The host's journal had a flipped bit, was restored in place and was cloned, just after a recovery and a step of the clocks by an hour. The clone saved the retry. |
