# Bug 4102: a recent backup of a collector's state relies on ids

**Area.** collect

**Found by** reading the fix of bug 4101.

**Showed.** A backup of the last process's state that was younger than `--max-late` was trusted, and only the journal's ids kept its meters from counting again. Those can be gone under `ids_shortened`, or go after the collector's check: 120 µs were billed for 110. Two more cases were of the same kind. The agent's list of renews did not show a meter that had followed the last renew. And a token that the agent did not know, as on a new journal, passed for one that was not fenced.

**Cause.** The collector judged what the journal remembers, at another moment than the journal did.

**Fix.** A process's first meter of each counter gives `id_since`, the time of the book's last scan. The journal refuses it, in the same step in which it looks up the id, unless it has every id since then. That replaces the rules about the book's age and the list. A book that its process closed needs no such time, since that process cannot have gone on. And the agent must now name one of the book's tokens as its latest. The book keeps the last token that is known to have started, and those after it.

**What it costs.** CPU time of an absence is left out, counted and named, if the collector was killed and the journal has since forgotten ids of that time, or if the journal is new. The list used to let the first of those count.

**Not chosen.** Dating the first meter at the book's save needs no new field. But it dates a new cgroup's usage before the cgroup, and a history drops a change that is too old in silence.

**Tests.** `TestBug4102ARecentBackupCountsNothingAgainOnceItsIDsAreForgotten`, `TestABackupIsNotBelievedByAnAgentThatDoesNotKnowIt`, `TestP1AnIDThatMayBeForgottenIsRefusedIfItsCallerAsks`, and `TestSeededRestoresCountNothingAgain`, which now forgets ids early too.
