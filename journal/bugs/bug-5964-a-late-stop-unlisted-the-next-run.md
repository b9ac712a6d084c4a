# Bug 5964: a late stop took the next run off the list

**Area.** agent

**Found by** a model-run test of the change that caused it. It was never released.

**Showed.** With no tracker, a hibernate was delivered twice around a quick wake. The journal no longer listed the sandbox, so a reboot's outage was charged with no mark: 27 s for 7.

**Cause.** A reap that is dated 20 ms before its own claim leaves the sandbox listed, and marked after a reboot. To mend that (6104), a stop from up to a second before a take was made to end that take's run.

**Fix.** That change is undone. A stop that a second clock misdated and the late stop of a sleeping namesake leave the same events. The list keeps the sandbox, since a needless mark is the lesser harm. `docs/reference/limits.md` has the case.

**Cost.** That mark.

**Test.** `TestBug5964…`.
