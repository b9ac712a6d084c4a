# Bug 218: a restarted tracker dropped its absence if Alive first said no

**How it showed.** The daemon was down for 20 s. Then `Alive` said no for a moment, or the name was started again. 27.3 s was billed as 9. Found by a tester. Release 0.2.0 billed it rightly.

**Cause.** The missed renews waited for `Alive` to say yes. The history's word that the sandbox ran until the tracker's start was no evidence.

**Fix.** It is now, so those renews are saved before the tracker's start returns.

**Cost.** A history that has a dead sandbox running is believed, as the docs say. Two cases of `TestATrackerTakesUpAHistory` changed: one has a renew that falls on the very start, and in the other two sandboxes' events change places.

**Tests.** `TestATrackerBillsItsAbsences`. "a name that is started again as soon as the daemon is back" in `TestATrackerTakesUpAHistory`.
