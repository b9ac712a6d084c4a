# Bug 3560: a time in the future takes an earlier clock's error

**Area.** agent

**Showed.** In 1 of 1,000 seeds of the simulation's `TestCutoff`, whose storms are twice the usual length. Every clock stepped by 25 s. A host then rebooted with a wrong clock, and was restored from an image. Under a right clock, a caller gave a time 8.2 s ahead, and the event was billed 16.6 s before its append: its time less the earlier error. The cutoff has no part in it.

**Cause.** Not traced. The journal seems to take the time for a reading of the stepped clock, which the checker says that clock never showed.

**Why it stayed open.** It was found late, and only a seed reproduces it: `go test ./internal/testing/dst -run 'TestCutoff$' -seeds 1 -first 401 -story`.
