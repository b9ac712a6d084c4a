# Bug 5009: after a recovery, a database that follows with --from loses a passed host's usage

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** The old database had closed windows without a host. The cell was recovered, and a new database went on from there. Neither billed that host's 100 units.

**Cause.** The recovered cutoff rests, so the events landed as due before `--from`. The new database has no names by which to see that they were unbilled.

**Fix.** That of bug 5011. The refusal says to let the old database close one more window, which takes all such events.

**Test.** `TestBug5011OnlyTheDatabaseThatClosedThemGoesOnFromWindowsWhoseCutsAreLost`.
