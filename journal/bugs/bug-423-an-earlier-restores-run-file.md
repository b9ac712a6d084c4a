# Bug 423: a newer backup that was restored after an older one was billed twice

**Showed.** Two snapshots were taken of one run of an agent, and the log expired. The older was restored in place and started, and then the newer was. The 10 events between them landed again: 17 were billed as 27.

**Found by** a tester, who was trying the fourth fix of [bug 276](bug-276-restore-in-place-lands-twice.md).

**Cause.** The first restore's start left a `run-*` file that began at the older backup's end. The next start believed it, and gave the newer backup's later events to that run, though their records named another.

**Fix.** A record says which run saved it, and the file only says where to look. It is believed by itself only if the next record names no run or cannot be read.

**Cost.** A start reads one segment for each such file that its state lacks, which takes a restore.

**Test.** `TestP1ANewerBackupThatIsRestoredAfterAnOlderLandsNothingAgain` failed before the fix. The tester's script passes.
