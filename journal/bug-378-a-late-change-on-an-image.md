# Bug 378: an image cannot correct its original's events for a late change (open)

**Shows.** A sandbox stops, and its tracker renews it for 10 s before the daemon hears. The host is then restored from an older image, whose tracker is given the stop. The original's renews are billed. A late resize leaves them at the old size. And if the stop is after the original's last event, at most a lease between the two is billed, as the image has assumed a reap there.

**Found by** a tester's fuzzer. A model traced it.

**Cause.** A tracker corrects only events that its journal has or lists. An image has none of those that its original saved later, and lists the last only once it has reached the cell.

**Why it is open.** A rule that ignores another journal's renews after a stop would also drop the whole run behind any unlabelled reap by an image, as release 0.2 and daemons with no tracker save them. The recall sees those renews, and could save what takes them back. That has not been tried, and would miss any that land afterwards.

**Test.** `TestALateStopOnAnImageTakesBackItsOriginalsRenews`, which is expected to fail.
