# Bug 4361: the checker wanted an epoch named before it began

**Area.** simulator

**Showed.** The second run of `big-fleet` failed P11: the bills of six hours' windows did not list the drop of one host's second epoch. One later window had the same for twenty or more hosts that were dropped twice within seconds. Every amount was right.

**Cause.** The fault was the checker's. The host was dropped while a return held the watermark six hours back. It came back, so its new epoch began at that watermark, and it was dropped again before it had sent a bound. That drop therefore reaches back six hours. Those windows had closed at the cutoff before the epoch enrolled, so they could name it neither as dropped nor as passed. None of them claimed to be proven.

**Fix.** The check of late events already excused an epoch that enrolled after a window's cut. The check of drops now does so too, on the same evidence, and still demands that the window is not complete beyond the drop's start. This widens the checker. The window in which the drop happens must list it, as before.

**Test.** `TestBug4361OnlyAnEpochThatEnrolledAfterACutNeedNotBeNamedInIt`.
