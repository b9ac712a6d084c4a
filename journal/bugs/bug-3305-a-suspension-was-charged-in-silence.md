# Bug 3305: with no tracker, a suspension was charged in silence

**Showed.** A sandbox ran for 4 s around a suspension of 10 s, and was charged 14 s with no mark.

**Cause.** An untracked event names no boot, and only a reboot gives a `down`.

**Fix.** Its first event after a suspension of over the skew is marked `guessed`. A `down` was rejected: it would also cut the time from the resumption to that event, which can be hours.

**Open.** The amount is still wrong, and `TestBug3305ASuspensionIsFreeWithNoTracker` is expected to fail. A renew at the resumption, with a `down`, would end it with no new rule. But the first fix of bug 5034 showed that a renew which the journal invents charges the old host of a sandbox that has moved. So the next event needs a field for the resumption, which was not built.

**Test.** `TestBug3305AnUntrackedEventThatChargesASuspensionIsMarked`.
