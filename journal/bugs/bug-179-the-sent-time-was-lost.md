# Bug 179: an event that was corrected and then moved lost the time that was sent

**How it showed.** After a small step back, a renew went up to its claim, and then to the floor. The time that was sent was nowhere in the log. No bill was wrong. Found by the promise check.

**Cause.** Placing an event dropped the first time of any that a checked clock had corrected, before it moved it to the floor. Release 0.2.0 did so for a wall clock that was known to be wrong, and the fix of bug 144 added a second way there.

**Fix.** Such an event gets the label `plimsoll.first_time`, like one that is shifted later. That costs it 46 bytes.

**Test.** `TestP9AnEventThatIsCorrectedAndThenMovedKeepsTheTimeThatWasSent`.
