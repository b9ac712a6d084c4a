# Bug 267: with local ids, an event with no meter was taken for the retry of one like it

**Showed.** Two claims, renews or reaps had one content, one time in whole seconds, and two ids. The first landed, and the host's next journal dropped the second.

**Found by** a reread of `docs/promises.md`, which excused it though it could be avoided.

**Cause.** The fix of [197](bug-197-local-ids-swallow-a-new-event.md) looked only at meters.

**Fix.** That of [248](bug-248-local-ids-are-shipped.md), which covers every event with a coarse time.

**What remains.** Two events that are alike to the microsecond, off the millisecond. A hash for every event would close that, and give up half of what the flag saves.

**Test.** `TestP1WithLocalIDsEventsWithNoMeterThatAreAlikeAreToldApart`.

**Still open.** `docs/promises.md` excused that remainder, and a second reader judged it avoidable. `TestP1WithLocalIDsMetersThatAreAlikeToTheMicrosecondAreToldApart` shows it. No fix has been tried.
