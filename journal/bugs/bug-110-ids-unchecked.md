# Bug 110: the simulation made no retry that could fail

This entry is about ids. [Times](bug-110-times-unchecked.md) have their own.

**Showed.** The simulation passed with bugs 18 and 19 in place.

**Found by** the review of release 0.2.0.

**Cause.** `keepsIDs` stopped all retries once any disk of a host had been damaged or copied.

**Fix.** `dst/retries.go` sends a confirmed event again, with its time, to every journal that has saved it, however damaged, and to every one that has started and been welcomed since it landed. It must be a duplicate or be refused. A retry with no time goes to any undamaged copy that has the event.

**What it found.** Bug 156, the cut tail of [bug 101](bug-101-a-failed-read-gives-up-events.md), and by chance bug 157.

**Not done.** A journal that lacks the first try gets no retry while it is cut off, or after a recovery. `shipper/recall_test.go` covers the first.

**Area.** checks
