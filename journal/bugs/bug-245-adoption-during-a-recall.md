# Bug 245: a journal that was reading its host's ids missed an adoption that ended meanwhile

**Showed.** A meter of 100 landed from the adopted disk, and its retry from the new one 8 s later: 200.

**Found by** a tester.

**Cause.** One reading excused the next welcome, whatever that said had landed.

**Fix.** The second fix of [bug 195](bug-195-retry-after-an-adoption.md), which was made at about the same time, reads again whenever an epoch has left. With it the tester's script, in its form with a pause, bills 100.

**Test.** `TestP1AJournalLearnsTheIDsOfADiskThatIsAdoptedJustAfterItsReading`. It fails with that fix undone.
