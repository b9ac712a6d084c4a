# Bug 355: a follower that started again refunded the windows that were left out

**Showed.** The database was lost and begun afresh with `--from`, as retention had begun. A follower was told to ask from 0 and undo the keys that were not printed, and kept 460 to 860 of 2,200 events.

**Found by** a tester, a model, in the fix of bug 333.

**Cause.** The instruction took "not printed" for "not owed".

**Fix.** The refusal names the first window that the database has, and says to keep the charges before it. So does the manual.

**Cost.** None was seen.

**Test.** `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` fails without the fix. A copy of the tester's script, whose follower does as the new message says, keeps 2,200. Nothing else was tried.
