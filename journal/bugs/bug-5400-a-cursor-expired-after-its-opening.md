# Bug 5400: one late event at the edge of retention stopped all bills

**Area.** readers

**Found by** a model that ran real processes under random faults with a short `--retain`. No release has this bug.

**Showed.** After a restart, a late stop made the biller read a sandbox's renews again, from near the start of the retained log. It then started over 60 times a second, and closed no window.

**Cause.** Retention had kept the cursor's entry, and dropped the definitions that its numbered blocks needed. The stream opened, and expired only at the first such block. The biller falls back to the oldest event only if a stream does not open, and otherwise asks again.

**Fix.** Such a cursor is refused before its stream opens, exactly if it precedes the oldest cursor that a reader is offered.

**Cost.** Each request reads the head of one more entry, once retention has dropped anything.

**Test.** `TestBug5400ACursorWhoseDefinitionsAreGoneIsRefusedBeforeItsStreamOpens`
