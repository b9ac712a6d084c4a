# Bug 5101: a biller and its standby took turns in a slow close

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With 500 kB/s for each connection to PostgreSQL, one biller closed a window of 100,000 lines in 44 s. With a standby the window was still open after 150 s, and the two had taken over from each other eight times.

**Cause.** A standby counted commits and the streams' pages as work, but not the staging of a bill's pages.

**The same mistake elsewhere.** A commit had a minute however far it had come, so one that needed longer was begun again, perhaps several times. Its wait for the transcript counted too.

**Fix.** As for [bug 5100](bug-5100-billers-take-turns-in-a-backlog.md). A try now ends only after a minute with no progress.

**Tests.** `TestBug5101AWindowThatIsSlowToStageClosesWithAStandby` and `TestBug5101ARequestEndsOnlyWhenItMakesNoProgress`.
