# Bug 4241: a tracker renewed a sandbox a day before it began

**Area.** trackers

**Found by** a model that filled a real journal with ids, to try the fix of bug 4102, and killed the agent meanwhile.

**Showed.** A collector's 200 takes waited in a full journal after the agent's restart. The journal made room by forgetting ids, and then refused the takes as too old. Each sandbox got a renew dated 24 h earlier, which charged a lease that never ran, and listed the day as `unwatched`. With windows of a second that was 17 million entries, and the biller closed no window for the minute that it was watched.

**Cause.** A take that is too old is restated as a renew at the horizon, since its sandbox ran then. The tracker took the horizon to be `--max-late`, although a journal that forgets ids early refuses much later times.

**Fix.** The renew is dated no earlier than its change.

**Wrong guesses.** First that a full journal held the watermark, and then that the fault was in the billing rules, where the biller's stack was.

**What is left.** The biller's work on a listing grows with the windows that it covers, so a true day of `unwatched` time is as slow if windows are that short.

**Test.** `TestBug4241ATakeWhoseIDIsForgottenEarlyIsRestatedAtItsOwnTime`
