# Bug 407: after a slow boot, a late resize or wake repaired nothing

**Showed.** A sandbox was resized after its journal had stopped. The next boot was an hour slow and cut off, and its tracker heard of the resize after it had renewed the sandbox. 64 vCPU-s were billed as 85 to 103.

**Found by** a tester, a model, who also wrote the fix.

**Cause.** The append moved the change down to the slow clock's present. The tracker took that for a correction, and replaced the time that its lookup had given with the listed one.

**Fix.** In Go and Python, a change that a lookup has placed in the earlier boot keeps that place.

**Cost.** None was seen.

**Test.** `TestATrackerRepairsWhatOvertookALateChangeAfterASlowBoot` fails in 19 of its 200 seeds without the fix, and Python replays it. The tester's script passes. Nothing else was tried.
