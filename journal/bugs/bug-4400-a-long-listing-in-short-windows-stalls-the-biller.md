# Bug 4400: a long listing in short windows stalled the biller

**Area.** biller

**Found by** the run that showed bug 4241.

**Showed.** With windows of a second, 200 sandboxes each had a day of `unwatched` time. The biller closed no window for the minute that it was watched, and grew to 2.4 GB. In the test, a day for four sandboxes allocates 134 MB, and a minute 0.24 MB. The entries are right.

**Cause.** `listDifference` kept an amount for each sandbox and each window that a listing covers, there 17 million. The close then adds up each sandbox's into one entry. `guessed` time takes the same path. With the default window of an hour, a day is 24 amounts.

**Fix.** A window lists only the amounts that have grown, so time that is taken back from one window must not cancel time that is added to another. One sum for each sandbox would lose that. So a span is kept as its two ends, each an amount for a window and all later ones. Those add up like any others, so checkpoints and early closes need no change. The close goes through each sandbox's ends in order.

**Test.** `TestBug4400AListingCostsTheSameForAnyNumberOfWindows`
