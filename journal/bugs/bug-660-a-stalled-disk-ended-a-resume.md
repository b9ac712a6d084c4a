# Bug 660: a stalled disk made a repeated stream pass for a new one

**Showed.** `TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce` failed once, while the machine's disk stalled for about a minute. That run left no detail, so the cause was found by reading.

**Cause.** A stream whose first event has no time counts as a repeat only while it comes as fast as a file would. The two seconds that it is allowed also counted the command's own writes. After a stall the stream passed for a new one, and its first events were saved twice.

**Fix.** Only the wait for input counts.

**Test.** `TestBug660AStalledDiskDoesNotMakeARepeatPassForANewStream` fails without the fix.
