# Bug 5970: a wake, or an earlier run, revived a run that had been ended

**Area.** trackers

**Found by** a model-run test of the fixes of bugs 5927 and 5963, which also reported it as 5971. 0.6.0 has both.

**Showed.** After a reboot, a dead run was charged until the machine went down: 24 s for 5 if a wake followed it in the history, and 28 s for 3 if the history also had an earlier run with a stop.

**Cause.** Only a start showed that the run before it had ended. And the earlier run got a sign for every later break, which fell in the dead run.

**Fix.** A wake counts as a start does. A run is signed only for the breaks that came before a later, ended run began.

**Cost.** None.

**Tests.** `TestBug5963…` has the wake, and `TestBug5970…` the earlier run.
