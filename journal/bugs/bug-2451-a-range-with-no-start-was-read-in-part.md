# Bug 2451: `read --to` exported a part of its range, and exited 0

**Found by** a model that tested the readers, as a lead.

**Showed.** After retention had deleted every event before `--to`, the command wrote none, exited 0, and advised going on from `--to`. The manual says that such a range is refused.

**Cause.** Only a range with `--from` was checked against retention.

**Fix.** With no `--from` or `--cursor`, the range starts when the cell did, and is checked in the same way. The refusal asks for `--from`. A read with no range still starts at the oldest retained event. So do `/v1/events` and the clients' searches with no start, as their manuals say.

**Cost.** Once retention has deleted anything, a script that gives `--to` alone must add `--from`. The command lists the range's windows before it reads.

**Test.** `TestARangeWithNoStartIsRefusedOnceRetentionHasCutIt`.
