# Bug 216: one host's scattered retries froze the leader's intake

**Showed.** A restored journal, cut off, saved 8,000 retries, each before a new event. At its return a healthy host's events waited 35 s and more, and the agent held its own lock for up to 30 s.

**Found by** a tester. The fix of 18 brought it in.

**Cause.** Each stretch of repeats splits the table of runs. `Names`, `Find`, `Match` and `Rename` were quadratic in its spans, and so were the ledger's checksums at the ends of runs. A carry decoded a record for each stretch.

**Fix.** Those sort or search, and a carry reads each record once. The tester's case now gives a longest wait of 0.1 s.

**What remains.** A comparison with the log still takes work for each pair of stretch and landing. Only a further copy of such a journal makes one, on its own machine. It was not measured.

**Tests.** `TestP8ScatteredRepeatsTakeNoQuadraticWork`, and the models in `internal/format/runs`.
