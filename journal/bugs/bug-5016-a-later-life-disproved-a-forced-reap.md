# Bug 5016: a later life disproved a forced reap

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** The rows charged 11.3 s, and `--explain` 19.3 s, after a daemon had labelled a reap `exit` and claimed the name again.

**Cause.** Rule 9 looked past that claim for a renew of another epoch. The biller had put the old life away, so its rows were right, and the rule was wrong.

**Fix.** Rule 9 stops at the host's next claim, in any epoch.

**Cost.** The rule changes at every level. A journal's own forced reap ends its epoch, so only a daemon's label is affected. If 0.6.0 had both lives in memory at once, it charged the gap, and a database that is built anew does not.

**Tests.** `TestBug5016…`, and a worked example that the real biller must match.
