# Bug 741: after a wrong clock, changes that the old daemon saved during a takeover were passed over

**Showed.** The fix of bug 645 compared a change with the last save of the whole history, and with the tracker's beginning. Another sandbox's late change, or a takeover of over a lease, defeated that. A stopped sandbox was renewed, or a started one was free and its resizes were refused.

**Fix.** If the clock had been wrong when the tracker began, the tracker keeps the place in the journal of each sandbox's last change. A duplicate that was saved after that place counts, whatever its time.

**Test.** `TestBug741ChangesThatTheEarlierDaemonSavedAfterTheHistoryCountAfterAWrongClock`.
