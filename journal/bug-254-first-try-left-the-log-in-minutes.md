# Bug 254: a retry is saved again if its first try left the log within minutes

**Showed.** In seed 53000152 of `TestP10` and seed 2641 of `TestP9`, the cell retains 1 s. A connected journal that had read its host's ids saved a retry whose first try had landed from another journal, and had expired before that reading.

**Found by** the simulation, once it retried on journals that were already connected. That wider check seems to have exposed it: the rule at fault is older than the changes to the reading.

**Cause.** The reading sees that events are gone, and shortens the horizon. But a time that the wall clock has shown in the last five minutes, while the journal was open, is never refused for its age, since a fresh event may have it. In seed 2641 a fast clock had dated the retry past the horizon as well.

**Open.** Neither the journal nor the cell has the id, so a fix would have to refuse fresh events too. With sound clocks it takes a log that holds under five minutes.

**Test.** `TestP1ARetryIsRefusedIfItsFirstTryLeftTheLogWithinMinutes`, which is expected to fail. Both seeds still fail.
