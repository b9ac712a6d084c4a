# Bug 294: a follower of a database of 0.1.0 got every row at each poll

**Showed.** Until `tally` had upgraded it, `bills --after-commit 0` printed every row with number 0, and after the upgrade once more with 1. Found by a tester.

**Cause.** Format 2 has no commit numbers. Giving its rows 1 before the upgrade too would have lost those that release 0.1 closed after a poll.

**Fix and cost.** Such a row's number is the end of its window, before the upgrade and after it. Release 0.1 closes windows in order, and later commits are numbered above. If release 0.2 does the upgrade instead, it counts from 1, so a follower with such a number gets nothing until this release has upgraded the database, and is then [refused](bug-182-a-restore-moves-the-upgrades-adjustments.md) and starts again.

**Test.** `TestP7AFollowerGetsEachRowOfFormat2Once`.
