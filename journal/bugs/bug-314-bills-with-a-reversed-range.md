# Bug 314: `bills` with `--from` after `--to` printed no rows, and exited 0

**Found by** a tester. **Cause.** Nothing compared the two times, so swapped flags looked like a month with no usage.

**Fix.** It is a usage error, as in `plimsoll windows`. It costs nothing.

**Test.** `TestBillsRefusesARangeThatEndsBeforeItBegins`.
