# Bug 2231: a sandbox whose renews all carry meters runs free after a forced exit

**Was open.** Release 0.4.0 has it too.

**Found by** a model that tested the fix of bug 2362 from outside.

**Shows.** A sandbox with no tracker outlived a forced exit, and each of its renews had only a meter. It ran for 27 s and was billed 5 s. This takes a sandbox with no lease, or one that a crowded list has dropped.

**Cause.** Such renews do not overrule a forced reap. Late reports on a sandbox that died in the exit are the very same events.

**What failed.** Counting the renews once they had gone on for a second [charged dead sandboxes without end](bug-2230-late-meters-revived-a-sandbox.md). No threshold bills both cases rightly. Only the daemon knows which it is, and one renew with no meters says so.

**Fixed part.** The journal [marks each such renew](../645-the-list-remembers-a-forced-reap.md), so the bill lists the sandbox as `guessed`.

**Test.** `TestBug2231…` in `internal/agent/journal`, which is expected to fail.

**How it ended.** Closed as a limit. Two histories give the same events, so the event stays marked `guessed`, and [the limits](../../docs/reference/limits.md#cases-that-no-evidence-decides) give both. Its test is now an ordinary one. The list no longer drops sandboxes, which ends that variant.

**Area.** biller
