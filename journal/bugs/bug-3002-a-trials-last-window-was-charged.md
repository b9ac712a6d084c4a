# Bug 3002: the window in which a trial ends was charged

**Showed.** All of its usage was from before the trial's end.

**Cause.** The window's last second stood for all of it.

**Fix.** The event is dated in the trial, and the window is listed as `trial_window`.

**Test.** `TestAWindowInWhichATrialEndsIsFreeAndListedOnce`.
