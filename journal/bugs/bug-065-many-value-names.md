# Bug 65: value names that never repeat held every bill

**Showed.** 2,000 events with 256 new names each kept a window open for over a minute. Found by the review of release 0.2.0.

**Cause.** Each new name was inserted into a sorted list, so the time grew with the square of their number.

**Fix.** New names are appended, and the list is sorted and summed whenever it has doubled. The same window now closes 3 s after it is sealed.

**Cost.** Up to twice the memory for an account's names until it is sorted.

**Test.** `TestAWindowWithHalfAMillionValueNamesClosesSoon`.
