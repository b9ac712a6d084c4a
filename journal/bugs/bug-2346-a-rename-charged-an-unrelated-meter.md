# Bug 2346: renaming a meter charges its waiting lines to an unrelated new meter (open)

**Found by** a model that tested the fix of bug 2337 from outside. That fix caused it.

**Showed.** Events of `tokens` waited behind Stripe's 429s. A meter for memory, which had been free, was added, and `tokens` was renamed. Stripe got the tokens, and also 48 GiB-s of a sandbox that had ended before the edit. Release 0.4.0 charges no memory.

**Cause.** In `rebillLine`, the case `onlyEvent` takes the line's free amounts even if the event's own amount is still billed.

**Why it is open.** No test shows it. An empty case `onlyEvent && !takesOver && len(meters) > 0` before that one ended the overcharge on real processes, but has not been through CI. Bug 2337 was worse, since it lost usage.
