# Bug 1010: a retry under a slow clock landed twice with no mark

In seed 5201147 of `TestP11`, at commit fa90e907, a host's disk was wiped and retention deleted an event's first copy. The wall clock then stepped back 7 s, and showed the event's time again just as the retry came. The journal took the retry for a new event, corrected it by 7 s, and left no mark.

A new event from that clock is the same request. Refusing it would lose every event of a host whose clock is slow, for as long as the clock is behind the lost ids. But the journal can see the doubt. An intact journal marks such a time, because its own right clock showed it too. The new journal had not watched that clock.

The first fix let a right clock count for times up to the finding of the other journal. Seed 32000292 of `TestP7AndP9` then showed the same fault with one journal: a true time, 3 s late, was near a clock that was 8 s slow, and was corrected with no mark. So now a right clock elsewhere counts for every bare time. That also replaces the special case of bug 928. The cost is that a host whose clock is slow by between `--max-skew` and `--max-late` has all its bare times marked. Stamps, holds and times with an uptime are not marked.

The retry still lands, and the bill lists its sandbox as `guessed`. The checker accepts a second landing only in this case, and only with the mark.

Seed 5201670 was a gap in the checker. A journal leaves out the events that `cell recover --billed` names by branching just after them. The checker now expects a branch at exactly that seq. It lets only the later events change their epoch, and only that epoch be declared lost, as the runbook says.

Test: `TestP1APromptTimeThatMayBeARetryFromAnotherJournalIsMarked`.
