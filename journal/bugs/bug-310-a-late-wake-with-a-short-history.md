# Bug 310: bug 284 remained unless the history had both the stop and the wake

**Showed.** With only the history that the docs ask for, 83.7 vCPU-s were billed as 145.0. If the renews had been taken back, time that ran went unbilled.

**Found by** a tester.

**Cause.** [That fix](bug-284-a-late-wake-after-a-restart.md) gave the overtaking renew in the lookup of a saved change, and a history need have none.

**Fix.** The list gives it, in `overtaken`, and a lookup no longer does. A tracker reads that at its start, and again after a take that is over 5 s late, so it need not remember a stopped sandbox for long.

**Cost.** A list is longer by one entry for each such sandbox of the last day.

**Tests.** `TestATrackerBillsChangesThatItHearsOfLate` and `TestATakeIsRepairedHoweverLongAfterItsStopItIsHeardOf`.
