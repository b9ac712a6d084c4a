# Bug 2346: renaming a meter charges its waiting lines to an unrelated new meter (open)

**Found by** a model that tested the fix of bug 2337 from outside. That fix caused it.

**Showed.** Events of `tokens` waited behind Stripe's 429s. A meter for memory, which had been free, was added, and `tokens` was renamed. Stripe got the tokens, and also 48 GiB-s of a sandbox that had ended before the edit. Release 0.4.0 charges no memory.

**Cause.** In `rebillLine`, the case `onlyEvent` takes the line's free amounts even if the event's own amount is still billed.

**Why it is open.** It was found too late to fix, and no test shows it. Bug 2337 was worse, since it lost usage.
