# Bug 5065: a stale address recorded a false setback

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A biller started while its one address led to a lagging standby. It then recorded on the primary that the database had gone back, and a delivery doubted its state.

**Cause.** A writer could read a standby. Only its first write dropped the connection.

**Fix.** A writer's connection to a standby fails at once, and is tried again. A pooler can change the server behind a connection, so each of a biller's reading transactions also fails on a standby.

**Tried.** Comparing again when the setback is written was rejected. A leader that closes windows meanwhile would hide a true setback.

**Cost.** A biller whose address leads to a standby now waits at its start.

**Test.** `TestBug5065ABillerReadsNoStandby`.
