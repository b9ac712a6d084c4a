# Bug 2045: `--explain` began inside a window

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** With the same `--from`, the rows charged 2 s and `--explain` gave 5 s.

**Cause.** The rows are those of the windows that start in the range. The stays were cut at the time itself.

**Fix.** `bills` rounds `--from` up to a window's start, for every listing.

**Cost.** None.

**Test.** `TestBug2045ExplainCoversTheWindowsThatStartInItsRange`.
