# `bills --to` passed over windows that were left out

**How it showed.** With `tally --from` inside the range, it printed 2 s of 7 and exited 0.

**Found by.** The review of release 0.2.0.

**Cause.** `closed_through` also counts the windows that were left out, and the range was checked only against that.

**Fix and cost.** A range that begins before the first billed window is refused if windows before that were left out, or dropped by retention. If the cells had nothing before it, the range is still printed. At first a range with no `--from` was let through, which a tester noticed.

**Tests.** `TestBillsRefusesARangeWithWindowsThatWereLeftOut` and `TestBillsWithNoFromRefusesWindowsThatWereLeftOut`.
