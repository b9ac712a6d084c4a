# Bug 250: with a full list, a tracker killed between a reboot's reaps and wakes leaves its absence billed

**Showed.** 17,500 sandboxes ran, the machine rebooted, and others started before the daemon did. The tracker was killed among their claims. The next never woke the old ones, and renewed them from those claims on: 13 s were billed as 31.

**Found by** a tester.

**Cause.** `catchUp` gives a sandbox that the list has dropped its wake only if the latest listed event is a wake. Otherwise it takes the sandbox to have run as far as that event. Python's tracker has the same rule, and was not run.

**Open.** No fix was attempted. A full list does not say whether the last tracker came to a dropped sandbox's wake, and this rule has been patched for bugs 219, 224 and 233. A fix should ask the journal.

**Test.** `TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes`, which is expected to fail.
