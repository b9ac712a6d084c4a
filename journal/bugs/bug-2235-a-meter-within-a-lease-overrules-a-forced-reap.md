# Bug 2235: a late meter within a lease overrules a forced reap

**Was open.** Release 0.4.0 has it too.

**Found by** the model that found [bug 2230](bug-2230-late-meters-revived-a-sandbox.md). This form outlasted that bug's fix.

**Shows.** A sandbox with no tracker and a lease of 30 s died in a forced exit after 7 s. Renews that only carried meters came seconds later, with no time of their own. It was charged on, with nothing unresolved. The charge ends one lease after the last of them.

**Cause.** The first part of billing rule 9 lets any renew within the lease overrule an assumed stop.

**Why it stays.** A living sandbox whose renews all carry meters sends the same events. Passing over them would free it for good, as in [bug 2231](bug-2231-metered-renews-leave-a-forced-reap-standing.md), and would change what the rules give on events that are already billed.

**Fixed part.** The journal [marks the first such renew](../645-the-list-remembers-a-forced-reap.md), so the bill lists the sandbox as `guessed`.

**Test.** `TestBug2235…` in `internal/agent/journal`, which is expected to fail.

**How it ended.** Closed as a limit. Two histories give the same events, so the event stays marked `guessed`, and [the limits](../../docs/reference/limits.md#cases-that-no-evidence-decides) give both. Its test is now an ordinary one. The list no longer drops sandboxes, which ends that variant.

**Area.** agent
