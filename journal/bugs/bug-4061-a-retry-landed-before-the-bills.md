# Bug 4061: a retry landed before the bills could show its first try

**Area.** store

**Showed.** In a scripted test of what [bug 3820](bug-3820-a-retry-did-not-wait-for-a-journal-that-came-back.md) had left. A host's second journal enrols, and has a meter billed. The survivor knows only the first journal, which lands a retry between the start of the recovery and `--bills`.

**Cause.** Until the bills came, a journal waited only if the host's epoch numbers had a gap. A forgotten journal with the highest number leaves none.

**Fix.** Every journal holds back its events with ids, past the sealed windows, until the bills are given or the recovery is confirmed.

**What failed.** At first an adoption waited too. With no bills, one that comes before the confirmation then never ended, which a process test showed. So an adoption before the bills ships, and marks its events as in [bug 4060](bug-4060-a-retry-was-billed-twice-and-not-listed.md). The runbook has the bills come first.

**Cost.** The watermark stands meanwhile in any case. But more of the backlog lands only after those steps, and a waiting host reconnects every 2 s.

**Tests.** `TestBug4061ARetryWaitsForTheBillsThoughNothingShowsAForgottenJournal`.
