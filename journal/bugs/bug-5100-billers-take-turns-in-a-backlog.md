# Bug 5100: a biller and its standby took turns in a backlog, and closed nothing

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** One biller closed a backlog of 134 windows in 53 s. With a standby, 28 closed in 101 s, with five takeovers. With hourly windows none closed.

**Cause.** The leader held its finished windows, for as long as more were queued, so that they could share one save. The standby saw no write for 10 s and took over, which threw that work away. It then did the same, and no wait ever grew.

**Fix.** The leader says when it is working, holding is bounded in time, and a takeover that closes nothing doubles the next wait. See [journal 2120](../2120-a-standby-defers-to-work.md).

**Rerun.** On a slower machine, with four cores for the cell and both billers, one biller closed a backlog of 226 windows in 89 s. With a standby there was no takeover, but only 218 of 228 had closed after 101 s, and 241 of 272 in an earlier run on a busier machine. The leader closed steadily. The standby's reading of the same cell, on those cores, may be the difference, which was not measured. After later changes to folding and slices, both forms passed with a standby, once each: 157 windows in 67 s, and 60 hourly ones in 183 s of the 200 allowed.

**Cost.** A long backlog is saved more often: saves take up to a ninth of its time. A leader whose one connection hangs in a commit, while its others work, is replaced after 100 s and not 10.

**Tests.** `TestBug5100AStandbyNeverMakesClosingSlower`, with slow billing, saves and commits in simulated time, and `TestBug5100AFinishedWindowDoesNotWaitForAWholeBacklog`.
