# Bug 6200: a stop gave up a tail that was still being stored

**Area.** biller

**Found by** a model that tried to break the fix of bug 5012, on real processes.

**Showed.** Over a link of 400 kB/s, SIGTERM ended the biller after 13 s, with no word. None of a destroyed cell's 270,000 tokens was billed.

**Cause.** A stop waited 15 s for progress, which showed only after each 8 MiB.

**Fix.** A tail goes 1 MiB at a time, and a stop waits a minute, as each request does, or 15 s while requests fail. A biller that does give up logs an error.

That minute at first also kept a standby from a leader whose commits were stuck, since a rescue counted as work. `TestP7AFollowerOfCommitsMissesNoRowOfABillerThatNeverSawItsRival` failed for it. A rescue now counts only while no close waits.

**Cost.** With a silent cell and a frozen database, a stop can take a minute.

**Test.** `TestBug6200AStopWaitsForASaveThatShowsNoProgressForMostOfAMinute`.
