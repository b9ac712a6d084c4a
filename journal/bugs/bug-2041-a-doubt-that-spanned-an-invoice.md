# Bug 2041: a doubt that spanned a whole invoice was not mentioned

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** An `unwatched` entry began before an invoice's range, and was recorded after it. `bills` said nothing.

**Cause.** Only the entry's first window and the window that recorded it were compared with the range.

**Fix.** An entry bears on all the windows between those two, unless it is `resealed` or `maybe_billed`. `--unresolved` prints the same entries that the warning counts.

**Cost.** An entry does not say where its doubt ends, so it can be named for a range that it turns out not to touch.

**Test.** `TestBug2041ADoubtIsNamedInEveryRangeThatItSpans`.
