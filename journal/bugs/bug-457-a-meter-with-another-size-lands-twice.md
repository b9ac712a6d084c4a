# Bug 457: a cut-off image landed a meter again if it had overtaken a resize

**Showed.** An original saved two meters before it had heard of an earlier resize. A cut-off image was given the three in order of time. Both meters were billed twice.

**Found by** the author of the fix of [450](bug-450-a-meter-empties-the-tail.md), with a fuzzer. It was there before that fix.

**Cause.** A tracker's meter carries the size that the tracker takes the sandbox to have. The two tries had one id and different sizes, so the recall took them for different events.

**Fix.** The recall leaves the size out when it compares two tries of a tracker's meter, as it does the lease. The resize's corrections give the landed meter its size.

**Cost.** None.

**Test.** `TestAnImageLandsNoMeterAgainThatOvertookAResize`.
