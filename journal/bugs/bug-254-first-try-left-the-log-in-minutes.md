# Bug 254: a retry was saved again if its first try left the log within minutes

**Showed.** In seed 53000152 of `TestP10` and seed 2641 of `TestP9`, the cell retains 1 s. A connected journal that had read its host's ids saved a retry whose first try had landed from another journal, and had expired before that reading.

**Found by** the simulation, once it retried on journals that were already connected. That wider check seems to have exposed it: the rule at fault is older than the changes to the reading.

**Cause.** The reading sees that events are gone, and shortens the horizon. But a time that the wall clock has shown in the last five minutes, while the journal was open, is never refused for its age, since a fresh event may have it. In seed 2641 a fast clock had dated the retry past the horizon as well.

**Fix.** After a reading that has missed recent events, only times that the clock has shown since then are exempt, as after a start that finds ids gone.

**Cost.** With a log that holds under five minutes, a new event that was dated between the journal's start and that reading, and no later than `--max-skew` after the log begins, gets a 400.

**What no fix can reach.** Seed 2641. In one history, a clock 9 s fast dates an event, which lands and expires, and its retry reaches another journal 9 s later. In the other, that event has no retry, and a right clock dates a new one at that moment. The two requests differ only in their ids, and the first id is neither on that disk nor in the cell. The cell could record that a clock was fast, but could then only refuse the new event too. Keeping the id is what a longer `--retain` does. `docs/promises.md` lists this.

**Test.** `TestP1ARetryIsRefusedIfItsFirstTryLeftTheLogWithinMinutes`. The simulation no longer sends a retry like that of seed 2641 when its log expires.
