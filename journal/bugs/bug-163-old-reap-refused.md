# Bug 163: a tracker's last reap was refused for its age

**How it showed.** With `--max-late 10m`, the daemon was down for longer. 10 s and 14 s were each billed as 40, and both stayed listed. Found by a tester.

**Cause.** The reap was past the horizon. Beyond 24 hours it was sent with no time, which charged the lease too.

**Fix.** A backfill takes a stop of any age that has no values, as a repeat of it changes no bill. A stop of the history that is too old is saved as such a reap.

**Cost.** The meters of such a stop are still refused, and so are renews past the horizon.

**Tests.** `TestABackfillTakesNoOldEventThatCouldBeBilledTwice`, and "a death that is past the horizon" and "a stop that is past the horizon" in `TestATrackerTakesUpAHistory`.
