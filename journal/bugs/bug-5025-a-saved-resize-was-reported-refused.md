# Bug 5025: a saved resize was reported as refused

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A resize with a meter was saved, and its reply lost. The next agent refused it as `invalid`, so the daemon reported the meter again.

**Cause.** The tracker refused a resize outside any known run without asking the journal.

**Fix.** It looks up the resize's ids first. If the journal may have one, the journal decides.

**Cost.** One lookup for each resize that would be refused.

**Tests.** `TestBug5025…`.
