# Bug 462: a meter after a boot kept a late stop from billing the time before it

**Showed.** A sandbox ran for 20 s after its journal's last sign of life, and ended before a reboot. The next tracker woke it and saved a poller's meter, and then heard of the end. Those 20 s went unbilled.

**Found by** a tester's fuzzer, as the author of the fix of [bug 444](bug-444-saved-meters-in-a-history-by-time.md) ran it. It showed without that fix too.

**Cause.** A tracker resumes such a run from the sandbox's latest change, if that is after the last sign of life. The meter was that change, and was later than the stop.

**Fix.** For a stop, a change since the boot counts only if it is a take or stop. That costs nothing.

**Test.** `TestAStopThatOutlivedItsJournalIsBilledThoughAMeterOvertakesItAfterTheBoot`.
