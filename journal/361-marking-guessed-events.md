# Marking untracked events whose times are estimates

## The problem

Two copies of a journal can shift one lost boot by different estimates ([bug 154](bugs/bug-154-two-copies-date-a-lost-boot.md)). A tracked event shows that in its boot. An untracked one did not, so a test billed one second as 26 minutes with nothing listed.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Never drop a guess | The ledger would grow without limit. A recovery can still lose a guess, and a copy still does not follow one that it knows to be wrong. |
| Stall a copy that may have missed a guess | A host with no clock battery would stall after 16 reboots, with no copy at all. The only remedy is to guess anyway. |
| A reserved label | An event of the largest size has no room for it. |
| Mark the event, and list the time to its neighbours | Two estimates can put a stop before its take, and then no time lies between them. A meter has no such time either. It would also have to go into steps. |
| Mark the event, and count it | |

## What was built

`guessed` is a second flag on a move, beside `clock_fault`. No fingerprint or digest covers a move's flags, so a shift still changes no checksum. The flag was first put below the index of a move. That changed every block of version 3 with a move, and let such a block pass for version 2, as two tests showed. It now lies above every index. A block with the flag has version 3, so the journal sets it only at level 2, and first records that it uses that level.

The journal shifts in two places: when it rewrites a segment, and when a full disk makes it carry an event of the largest size. Both mark.

The biller counts the flags while it folds, as it does for `maybe_billed`. No step, page or rule for amounts changes. The entry has the reason `guessed`, and `events: N` for its detail.

## What it costs

- Every estimated shift is listed, also where there was no copy. The same holds for tracked events. An exact shift is listed too if the host reboots before it has applied the shift.
- The entry is in the window that has the marked event. If one copy let its stamps stand, a later window can have the other end of the run, and no entry of its own.
- A stream of release 0.3 stops at a marked event, in a cell of level 2 that uses nothing else of that level. A page of JSON gives the event to any reader, since the field changes no amount.

## Evidence

The naive rules count the marks in the tracked histories, which catches a planted miscount. At level 2 the simulation no longer excuses a wrong duration between two copies' events unless one is marked. In 600 seeds, 110 had marked events.
