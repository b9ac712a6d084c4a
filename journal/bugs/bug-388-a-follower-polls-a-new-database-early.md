# Bug 388: a follower that polled a new database early refunded what it then left out

**Showed.** The follower polled before the new database had closed a window. Its refusal named no windows that were left out, so it undid every charge, and kept about 440 of 2,200 events.

**Found by** a tester, a model, in the fix of [bug 355](bug-355-a-follower-refunds-what-was-left-out.md).

**Cause.** A database knows what it leaves out only once it has billed something.

**Fix.** Until then, a follower with a lost number waits, and is not refused.

**Cost.** None was seen.

**Test.** `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` now polls early too, and fails there without the fix. The tester's script keeps 2,200. Nothing else was tried.
