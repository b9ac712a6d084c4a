# Bug 387: a wake that had been reaped gave its size to the name's next life

**Showed.** `a 0 claim size=1; a 1 hibernate; b 3 wake; b 3.3 reap; c 3.6 claim size=2; d 3.9 adopt; d 8.9 reap` ran 11.9 vCPU-s, and was billed 6.9. Release 0.2 billed it rightly.

**Found by** a tester, a model, with the audit.

**Cause.** A wake counts as taking over from any claim within a second, so its stay deposed the claim's, though it had stopped before that.

**Fix.** A stay deposes no claim that is placed after its stop, and 250 ms or more after it began. Skew cannot explain that order.

**Cost.** None was seen. In `go test ./internal/biller/billing/naive -v -lives 30000 -depth 0`, lives that are wrongly sized fall from 216 to 201 of 90,000, and no other count rises. A whole stay within 250 ms of the claim still looks like skew.

**Tests.** The cases of `billingtest.Cases` under "A life that was over".

**Area.** biller
