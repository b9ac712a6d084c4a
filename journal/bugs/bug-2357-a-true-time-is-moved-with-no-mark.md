# Bug 2357: a true time that seems to be in the future is moved with no mark

**Open.** `TestATrueTimeThatSeemsToBeInTheFutureIsMovedWithNoMark` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** The host's clocks are slow and nothing shows it. A true time from another machine is moved back to the journal's time, and is not marked `guessed`.

**Cause.** The journal takes the time for its caller's mistake.

**Why it is open.** No fix has been tried. Marking every such move would list every caller that dates events ahead.
