# Bug 467: a time far ahead of a small step back lands before its take

**Showed.** A host's clock stepped back 3 s just after an adopt. The hibernate's own time was 2.6 s ahead of true time, and so over `--max-skew` ahead of that clock. It landed 0.2 s before the adopt, marked `clock_fault`. In another run a renew landed before its claim. A stop that lands so ends nothing: the sandbox stays in the list of running ones.

**Found by** the promise check, a model's, once in each of two runs. The same lines were there before this round's fixes to the journal.

**Cause.** The event was moved down to the clock's present. `keepOrder` saw that this was before the take, added the difference to the event's own time and placed it again. That time was still too far ahead, so it went down to the present once more.

**Fix.** If placing it again leaves it below the event that it follows, it goes up to that event. No format changes, and it costs one comparison.

**Test.** `TestP9ATimeFarAheadOfASmallStepBackIsNotMovedBeforeItsTake` fails without the fix.
